package dev.tidewater.api.spi;

import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Where an event stood in its input. It travels with what the event causes, so that an erasure, a window or a join can place a late record by the log, and not
 * by how far behind the job is. An event has one if it is late, or is in a partition that its topic has gained. A job has no need of this class.
 *
 * @param generation how often its topic had grown when it was sent
 * @param metMillis the watermark of its own partition if it is late, or else {@link #ON_TIME}
 * @param origin a hash of its topic and its key there
 * @param partition stands for its partition, its topic's id and its input's last reset, if it is on the way to a join's table. Two offsets compare only if this is equal
 * @param sender stands for its producer if there is a partition, or is 0 if that is not known
 */
public record SourceMark(int generation, long offset, long metMillis, int origin, long partition, int sender) {
    public static final long ON_TIME = Long.MIN_VALUE;

    /** In place of the watermark, for a change that its table had before the job began to read it. Only a job with an erasure has such marks. */
    public static final long HISTORY = ON_TIME + 1;

    /** The same for one that was late there, and so has lost its own time. */
    public static final long LATE_HISTORY = ON_TIME + 2;

    /** The same for one that is part of a load, during which no later stage's watermark moves. */
    public static final long LOADED_HISTORY = ON_TIME + 3;

    public static final long UNKNOWN_PARTITION = -1;

    /** Without a partition. */
    public static final int BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

    public static final int MAX_BYTES = BYTES + Long.BYTES + Integer.BYTES;

    /** The end of the name of a state that every operator with an erasure declares. */
    public static final String ERASED_AT = "erased-at";

    /** Such a state, or that of a window or a join as of event time which takes late records. */
    private static final Pattern OF_OPERATORS =
            Pattern.compile(".*\\.(" + ERASED_AT + "|(updates-.*|earlier-rows)-late-[1-9]\\d*)");

    /** A context that knows its call's mark, and gives it to what the call emits. */
    public interface Carrier {
        Optional<SourceMark> sourceMark();

        void setSourceMark(Optional<SourceMark> mark);
    }

    public SourceMark(int generation, long offset, long metMillis, int origin) {
        this(generation, offset, metMillis, origin, UNKNOWN_PARTITION, 0);
    }

    public static boolean isNeededBy(Job job) {
        return job.stages().stream()
                .flatMap(stage -> stage.states().stream())
                .anyMatch(state -> OF_OPERATORS.matcher(state.name()).matches());
    }

    public static boolean hasErasures(Job job) {
        return job.stages().stream().anyMatch(SourceMark::hasAnErasure);
    }

    public static boolean hasAnErasure(Stage<?, ?> stage) {
        return stage.states().stream().anyMatch(state -> state.name().endsWith("." + ERASED_AT));
    }

    /** For a late result of a window. Those of one turn keep the order of their arrival. */
    public static SourceMark ofTurn(long millis) {
        return new SourceMark(0, 0, millis, 0);
    }

    public static Optional<SourceMark> of(Context context) {
        return context instanceof Carrier carrier ? carrier.sourceMark() : Optional.empty();
    }

    public static void set(Context context, Optional<SourceMark> mark) {
        if (context instanceof Carrier carrier) {
            carrier.setSourceMark(mark);
        }
    }

    /** Reads what either {@link #writeTo} or {@link #writeWholeTo} has written. */
    public static SourceMark readFrom(ByteBuffer in) {
        int stored = in.getInt();
        return new SourceMark(
                stored < 0 ? ~stored : stored,
                in.getLong(),
                in.getLong(),
                in.getInt(),
                stored < 0 ? in.getLong() : UNKNOWN_PARTITION,
                stored < 0 ? in.getInt() : 0);
    }

    /** The length of the written mark that begins with this byte. */
    public static int bytesFrom(byte first) {
        return first < 0 ? MAX_BYTES : BYTES;
    }

    public int wholeBytes() {
        return partition == UNKNOWN_PARTITION ? BYTES : MAX_BYTES;
    }

    /** If there is a partition, it comes last with the sender, and the generation is stored with its bits inverted. */
    public ByteBuffer writeWholeTo(ByteBuffer out) {
        return partition == UNKNOWN_PARTITION
                ? writeTo(out)
                : new SourceMark(~generation, offset, metMillis, origin)
                        .writeTo(out)
                        .putLong(partition)
                        .putInt(sender);
    }

    /** Leaves the partition out. Savepoints keep these bytes, which sort one key's events as they were sent. */
    public ByteBuffer writeTo(ByteBuffer out) {
        return out.putInt(generation).putLong(offset).putLong(metMillis).putInt(origin);
    }

    public SourceMark havingMet(long millis) {
        return new SourceMark(generation, offset, millis, origin, partition, sender);
    }

    public boolean isLate() {
        return metMillis != ON_TIME && !isHistory();
    }

    public boolean isHistory() {
        return metMillis >= HISTORY && metMillis <= LOADED_HISTORY;
    }
}
