package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import dev.tidewater.engine.wire.Packed;
import java.util.AbstractSequentialList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.ListIterator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of steps that takes about 7 bytes a step, where numbered fields take 66. It keeps only its bytes, since a controller holds
 * one for every range and never looks inside. So each pass over it decodes it.
 *
 * <pre>
 * list = count, steps
 * step = watermark, due time, cut, 0 | 1 and the cut that it may see up to; the times as differences from the last step's
 * cut  = 0, sized turn that has it | 1, for each table of the cut before it: (partition + 1, difference of its end)..., 0
 * </pre>
 */
public final class PackedSteps extends AbstractSequentialList<TurnStep> implements Packed.Form {
    private static final TurnStep ORIGIN = new TurnStep(0, new Turn(0, TableCut.NONE));
    private static final int WHOLE = 0;
    private static final int CHANGES = 1;

    private final byte[] bytes;
    private final int size;

    public PackedSteps(byte[] bytes) {
        this.bytes = bytes;
        this.size = new ByteReader(bytes).readVarInt();
    }

    /** Only for a job that has the feature. */
    public static List<TurnStep> of(List<TurnStep> steps) {
        if (steps.isEmpty()) {
            return List.of();
        }
        ByteWriter out = new ByteWriter(64 + 8 * steps.size()).writeVarLong(steps.size());
        TurnStep last = ORIGIN;
        for (TurnStep step : steps) {
            Turn turn = step.turn();
            writeSigned(step.watermark() - last.watermark(), out);
            writeSigned(turn.dueMillis() - last.turn().dueMillis(), out);
            write(turn.cut(), last.turn().cut(), out);
            out.writeByte(turn.upTo().isPresent() ? 1 : 0);
            if (turn.upTo().isPresent()) {
                write(turn.upTo().get(), last.turn().upTo().orElse(turn.cut()), out);
            }
            last = step;
        }
        return new PackedSteps(out.toArray());
    }

    /** Each step of several lists once. It is packed if any of those is. */
    static List<TurnStep> unionOf(List<List<TurnStep>> lists) {
        if (lists.size() == 1) {
            return lists.getFirst();
        }
        List<TurnStep> all = lists.stream().flatMap(List::stream).distinct().toList();
        return lists.stream().anyMatch(PackedSteps.class::isInstance) ? of(all) : all;
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public ListIterator<TurnStep> listIterator(int index) {
        ByteReader in = new ByteReader(bytes);
        List<TurnStep> steps = new ArrayList<>();
        TurnStep last = ORIGIN;
        for (int left = in.readVarInt(); left > 0; left--) {
            long watermark = last.watermark() + readSigned(in);
            long dueMillis = last.turn().dueMillis() + readSigned(in);
            TableCut cut = read(last.turn().cut(), in);
            Optional<TableCut> upTo = in.readByte() == 0
                    ? Optional.empty()
                    : Optional.of(read(last.turn().upTo().orElse(cut), in));
            last = new TurnStep(watermark, new Turn(dueMillis, cut, upTo));
            steps.add(last);
        }
        return List.copyOf(steps).listIterator(index);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PackedSteps packed ? Arrays.equals(bytes, packed.bytes) : super.equals(other);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }

    private static void write(TableCut cut, TableCut before, ByteWriter out) {
        if (!haveOneShape(cut, before)) {
            out.writeByte(WHOLE).writeSized(Turn.FORMAT.encode(new Turn(0, cut)));
            return;
        }
        out.writeByte(CHANGES);
        for (int i = 0; i < cut.tables().size(); i++) {
            TableCut.Table table = cut.tables().get(i);
            for (int partition = 0; partition < table.ends().size(); partition++) {
                long difference =
                        table.endOf(partition) - before.tables().get(i).endOf(partition);
                if (difference != 0) {
                    writeSigned(difference, out.writeVarLong(partition + 1));
                }
            }
            out.writeVarLong(0);
        }
    }

    private static TableCut read(TableCut before, ByteReader in) {
        if (in.readByte() == WHOLE) {
            return Turn.FORMAT.decode(in.readSized()).cut();
        }
        List<TableCut.Table> tables = new ArrayList<>();
        for (TableCut.Table table : before.tables()) {
            List<Long> ends = new ArrayList<>(table.ends());
            for (int place = in.readVarInt(); place != 0; place = in.readVarInt()) {
                if (place > ends.size()) {
                    throw new MalformedException("a step names a partition that " + table.topic() + " does not have");
                }
                ends.set(place - 1, ends.get(place - 1) + readSigned(in));
            }
            tables.add(new TableCut.Table(table.topic(), table.topicId(), List.copyOf(ends)));
        }
        return new TableCut(List.copyOf(tables));
    }

    private static boolean haveOneShape(TableCut one, TableCut other) {
        boolean have = one.tables().size() == other.tables().size();
        for (int i = 0; have && i < one.tables().size(); i++) {
            TableCut.Table own = one.tables().get(i);
            TableCut.Table its = other.tables().get(i);
            have = own.topic().equals(its.topic())
                    && own.topicId().equals(its.topicId())
                    && own.ends().size() == its.ends().size();
        }
        return have;
    }

    private static void writeSigned(long value, ByteWriter out) {
        out.writeVarLong((value << 1) ^ (value >> 63));
    }

    private static long readSigned(ByteReader in) {
        long zigzag = in.readVarLong();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }
}
