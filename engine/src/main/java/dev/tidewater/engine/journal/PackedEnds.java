package dev.tidewater.engine.journal;

import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * The {@link JournalRecord.OutputEnds} of a topic in a few bytes a partition. Every restatement has them for every partition, and a
 * failover wants only the few in the term's scope, so it makes objects of no others.
 *
 * <pre>
 * ends = partitions, then for each: head, [sequence], [leader epoch], [topic id]
 * head = the floor's offset, and three bits that say which of those follow. The last two are otherwise as in the partition before
 * </pre>
 */
final class PackedEnds {
    private static final int FLAG_BITS = 3;
    private static final int HAS_SEQUENCE = 1;
    private static final int NEW_EPOCH = 2;
    private static final int NEW_TOPIC_ID = 4;

    private PackedEnds() {}

    static byte[] pack(int partitions, IntToLongFunction sequences, IntFunction<Position> floors) {
        ByteWriter out = new ByteWriter(16 + 4 * partitions).writeVarLong(partitions);
        Position before = Position.BEGINNING;
        for (int index = 0; index < partitions; index++) {
            long sequence = sequences.applyAsLong(index);
            Position floor = floors.apply(index);
            int flags = (sequence != 0 ? HAS_SEQUENCE : 0)
                    | (floor.leaderEpoch() != before.leaderEpoch() ? NEW_EPOCH : 0)
                    | (floor.topicId().equals(before.topicId()) ? 0 : NEW_TOPIC_ID);
            out.writeVarLong(Math.multiplyExact(floor.offset(), 1L << FLAG_BITS) | flags);
            if ((flags & HAS_SEQUENCE) != 0) {
                out.writeVarLong(sequence);
            }
            if ((flags & NEW_EPOCH) != 0) {
                out.writeVarLong(floor.leaderEpoch());
            }
            if ((flags & NEW_TOPIC_ID) != 0) {
                out.writeVarLong(floor.topicId().high())
                        .writeVarLong(floor.topicId().low());
            }
            before = floor;
        }
        return out.toArray();
    }

    static int partitionsIn(byte[] packed) {
        return new ByteReader(packed).readVarInt();
    }

    static void unpack(byte[] packed, IntPredicate isWanted, JournalRecord.OutputEnds.Visitor visitor) {
        ByteReader in = new ByteReader(packed);
        int partitions = in.readVarInt();
        int leaderEpoch = Position.BEGINNING.leaderEpoch();
        TopicId topicId = Position.BEGINNING.topicId();
        for (int index = 0; index < partitions; index++) {
            long head = in.readVarLong();
            long sequence = (head & HAS_SEQUENCE) != 0 ? in.readVarLong() : 0;
            leaderEpoch = (head & NEW_EPOCH) != 0 ? Math.toIntExact(in.readVarLong()) : leaderEpoch;
            topicId = (head & NEW_TOPIC_ID) != 0 ? new TopicId(in.readVarLong(), in.readVarLong()) : topicId;
            if (isWanted.test(index)) {
                visitor.onEnd(index, sequence, new Position(topicId, head >> FLAG_BITS, leaderEpoch));
            }
        }
    }
}
