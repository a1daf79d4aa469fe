package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.ValueSpec;
import java.util.Locale;
import java.util.Map;

/** Counts the records of each key since its last tombstone. Senders write a key in upper or lower case, as they like. */
public final class Spellings {
    public static final String INPUT = Ledger.INPUT;
    public static final String REJECTS = "rejects";

    /** The function refuses this value, once it has read the key's state. */
    public static final String BAD = "bad";

    /** Each has the count, and then the partition and offset of its record. */
    public static final Output<String, String> COUNTS = Output.appends("counts", Codecs.STRING, Codecs.STRING);

    public static final Codec<String> ANY_CASE = new AnyCase();

    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    private Spellings() {}

    public static Job job(Partitioner partitioner) {
        return Job.reading(INPUT, ANY_CASE, Codecs.STRING)
                .partitionedBy(partitioner)
                .takingTombstones()
                .keeping(COUNT)
                .deadLetters(REJECTS)
                .writing(COUNTS)
                .process((key, value, context) -> {
                    long count = value == null ? 0 : context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    if (BAD.equals(value)) {
                        throw new BadRecordException("it is bad");
                    }
                    InputRecord input = context.inputRecord().orElseThrow();
                    context.emit(COUNTS, key, count + " " + placeOf(input.partition(), input.offset()));
                });
    }

    public static String placeOf(int partition, long offset) {
        return partition + "@" + offset;
    }

    private record AnyCase() implements Codec<String> {
        @Override
        public byte[] encode(String key) {
            return Codecs.STRING.encode(key);
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return Codecs.STRING.decode(bytes, offset, length).toLowerCase(Locale.ROOT);
        }

        @Override
        public boolean hasSeveralSpellings() {
            return true;
        }

        @Override
        public Map<String, String> examples() {
            return Map.of("a key", "k1");
        }
    }
}
