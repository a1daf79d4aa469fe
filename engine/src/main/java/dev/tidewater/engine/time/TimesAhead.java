package dev.tidewater.engine.time;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.time.BoundedLateness.Timestamps;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The event times that follow a record in its partition. It reads on where the record's batch ends, so the answer does not depend on how
 * reads were cut. It remembers the times, so each is worked out once, however many records are asked about.
 */
public final class TimesAhead {
    /** Reads the partition. */
    public interface Reader {
        void read(long offset, int maxBytes, Consumer<Result<Records>> then);
    }

    /** Records that have no time do not count. */
    private static final int WANTED = 256;

    private static final int MAX_REMEMBERED = 8 * WANTED;
    private static final int MIN_READ_BYTES = 256 << 10;

    /** A time may take a call of the job's function, and the worker has other things to do. */
    private static final long MAX_NANOS_AT_ONCE = 50_000_000;

    /** @param stampMillis its Kafka timestamp */
    record Timed(long offset, long millis, long stampMillis) {}

    private record Answer(long fromOffset, Result<Records> result) {}

    private final Timestamps timestamps;
    private final Reader reader;
    private final LongSupplier nanos;
    private final Deque<Timed> known = new ArrayDeque<>();
    private long nextOffset;

    /** Where an open transaction or damage has last stopped a read. */
    private long unreadableOffset = -1;

    private boolean reading;
    private @Nullable Answer answer;

    TimesAhead(Timestamps timestamps, Reader reader, LongSupplier nanos) {
        this.timestamps = timestamps;
        this.reader = reader;
        this.nanos = nanos;
    }

    /** It is empty if the caller must ask again shortly. The offsets that are asked about must not go back. */
    Optional<List<Timed>> after(Records records, int index) {
        long offset = records.offsets()[index];
        while (!known.isEmpty() && known.getFirst().offset() <= offset) {
            known.removeFirst();
        }
        nextOffset = Math.max(nextOffset, offset + 1);
        if (!takeAnswer() || !take(records, WANTED)) {
            return Optional.empty();
        }
        if (known.size() < WANTED && nextOffset < records.endOffset()) {
            readOn(records);
            if (nextOffset != unreadableOffset) {
                return Optional.empty();
            }
        }
        return Optional.of(known.stream().limit(WANTED).toList());
    }

    /** The range reads its batch again after each of these, so one must cover as many large records as that has. */
    private void readOn(Records batch) {
        if (!reading) {
            int bytes = IntStream.range(0, Math.min(batch.count(), MAX_REMEMBERED))
                    .map(i -> batch.keyLengths()[i] + batch.valueLengths()[i] + Records.BYTES_PER_RECORD)
                    .sum();
            reading = true;
            long fromOffset = nextOffset;
            reader.read(fromOffset, Math.max(bytes, MIN_READ_BYTES), result -> {
                reading = false;
                answer = new Answer(fromOffset, result);
            });
        }
    }

    /** Returns false if some of the last read has to be taken later. */
    private boolean takeAnswer() {
        if (answer == null) {
            return true;
        }
        long fromOffset = answer.fromOffset();
        switch (answer.result()) {
            case Result.Ok<Records>(Records records) -> {
                if (!take(records, MAX_REMEMBERED)) {
                    return false;
                }
                unreadableOffset = records.nextOffset() <= fromOffset ? fromOffset : -1;
            }
            case Result.Failed<Records> failed ->
                unreadableOffset = failed.fault() == Result.Fault.UNAVAILABLE ? -1 : fromOffset;
        }
        answer = null;
        return true;
    }

    /** Returns false if it had to stop early. */
    private boolean take(Records records, int limit) {
        long deadlineNanos = nanos.getAsLong() + MAX_NANOS_AT_ONCE;
        int found = Arrays.binarySearch(records.offsets(), 0, records.count(), nextOffset);
        for (int i = found >= 0 ? found : -1 - found; i < records.count(); i++) {
            if (known.size() >= limit) {
                return true;
            }
            long millis = timestamps.of(records, i);
            if (millis == Timestamps.NOT_YET) {
                return known.size() >= WANTED;
            }
            if (millis != WatermarkRule.NONE) {
                known.add(new Timed(records.offsets()[i], millis, records.timestamps()[i]));
            }
            nextOffset = records.offsets()[i] + 1;
            if (nanos.getAsLong() > deadlineNanos) {
                return known.size() >= WANTED;
            }
        }
        nextOffset = Math.max(nextOffset, records.nextOffset());
        return true;
    }
}
