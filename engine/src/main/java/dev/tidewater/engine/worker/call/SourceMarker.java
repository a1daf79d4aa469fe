package dev.tidewater.engine.worker.call;

import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.SourcePlace;
import dev.tidewater.engine.time.Watermark;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the {@link SourceMark} of a stage's record. Only a job whose operators in event time take late records has any. */
final class SourceMarker {
    private final Stage<?, ?> stage;

    /** Null unless the stage makes marks. */
    private final @Nullable EventTime<?> time;

    SourceMarker(Job job, Stage<?, ?> stage) {
        EventTime<?> own = stage.eventTime();
        this.stage = stage;
        this.time = own != null && !own.allowedLateness().isZero() && SourceMark.isNeededBy(job) ? own : null;
    }

    /** It may cost dry calls, so the job's function must not be running. */
    Optional<SourceMark> markOf(
            Records records, int index, long millis, Watermark watermark, SourcePlace.Finder places) {
        if (stage.isInternal()) {
            return Envelope.sourceMarkOf(records, index);
        }
        if (time == null) {
            return Optional.empty();
        }
        SourcePlace place = places.placeOf(records, index, watermark);
        boolean isLate = place.watermark().hasReached(millis);
        // Unless keys choose their partitions, records of two generations are in no order.
        int generation = stage.partitioner() == Partitioner.NONE ? 0 : place.generation();
        if (!isLate && generation == 0) {
            return Optional.empty();
        }
        // A stage with no late topic lets through what is too late, and its windows must last.
        long metMillis =
                isLate ? Math.min(place.watermark().millis(), time.tooLateFrom(millis) - 1) : SourceMark.ON_TIME;
        int keyLength = records.keyLengths()[index];
        int keyHash = keyLength < 0 ? 0 : Keys.hash(records.data(), records.keyStarts()[index], keyLength);
        return Optional.of(new SourceMark(
                generation,
                records.offsets()[index],
                metMillis,
                keyHash ^ stage.input().hashCode()));
    }
}
