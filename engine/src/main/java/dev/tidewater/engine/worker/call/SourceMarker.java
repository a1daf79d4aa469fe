package dev.tidewater.engine.worker.call;

import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Senders;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.SourcePlace;
import dev.tidewater.engine.time.Watermark;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link SourceMark} of a stage's record. A stream has marks only if the job's operators in event time take late records, and a
 * table only if its topic has grown. Every record has one if a join needs its origin.
 */
final class SourceMarker {
    private final Stage<?, ?> stage;
    private final BooleanSupplier mayMarkChanges;
    private final BooleanSupplier needsOrigins;
    private final BooleanSupplier needsRowOrder;
    private final LongSupplier partition;
    private final BooleanSupplier isLoad;

    /** Null unless the stage may read the table of an erasure. */
    private final @Nullable LongPredicate isHistory;

    /** Null unless the stage marks the events of a stream. */
    private final @Nullable EventTime<?> time;

    SourceMarker(
            Job job,
            Stage<?, ?> stage,
            BooleanSupplier mayMarkChanges,
            BooleanSupplier needsOrigins,
            BooleanSupplier needsRowOrder,
            LongSupplier partition,
            LongPredicate isHistory,
            BooleanSupplier isLoad) {
        this.isLoad = isLoad;
        this.isHistory = stage.readsVersions() && SourceMark.hasErasures(job) ? isHistory : null;
        this.partition = partition;
        this.needsRowOrder = needsRowOrder;
        EventTime<?> own = stage.eventTime();
        this.stage = stage;
        this.mayMarkChanges = mayMarkChanges;
        this.needsOrigins = needsOrigins;
        this.time = own != null && !own.allowedLateness().isZero() && SourceMark.isNeededBy(job) ? own : null;
    }

    /** It may cost dry calls, so the job's function must not be running. */
    Optional<SourceMark> markOf(
            Records records, int index, long millis, Watermark watermark, SourcePlace.Finder places) {
        if (stage.isInternal()) {
            return Envelope.sourceMarkOf(records, index);
        }
        if (time == null) {
            return markOfChange(records, index, OptionalLong.empty(), watermark, places);
        }
        SourcePlace place = places.placeOf(records, index, watermark);
        // A stage with no late topic lets through what is too late, and its windows must last.
        long metMillis = place.watermark().hasReached(millis)
                ? Math.min(place.watermark().millis(), time.tooLateFrom(millis) - 1)
                : SourceMark.ON_TIME;
        return markAt(place, metMillis, records, index);
    }

    /**
     * The same for a change of a table that is joined as of event time.
     *
     * @param lateMillis the timestamp that a late change has been given. It is empty if the change counts from its own time
     */
    Optional<SourceMark> markOfChange(
            Records records, int index, OptionalLong lateMillis, Watermark watermark, SourcePlace.Finder places) {
        if (!(stage.readsVersions() && mayMarkChanges.getAsBoolean()) && !needsOriginsOf(records)) {
            return Optional.empty();
        }
        SourcePlace place = places.placeOf(records, index, watermark);
        boolean countsLater = stage.readsVersions()
                && lateMillis.isPresent()
                && place.watermark().hasReached(lateMillis.getAsLong());
        // Without a growth, a late change's timestamp says all that its watermark would.
        if (isHistory != null
                && isHistory.test(records.offsets()[index])
                && (!countsLater || place.generation() == 0)) {
            long unloaded = lateMillis.isPresent() ? SourceMark.LATE_HISTORY : SourceMark.HISTORY;
            return markAt(place, isLoad.getAsBoolean() ? SourceMark.LOADED_HISTORY : unloaded, records, index);
        }
        return markAt(place, countsLater ? place.watermark().millis() : SourceMark.ON_TIME, records, index);
    }

    /** An event's key has no order unless it chooses its partition, and a broker's stamps keep that order by themselves. */
    private boolean needsOriginsOf(Records records) {
        return needsRowOrder.getAsBoolean()
                || (stage.partitioner() != Partitioner.NONE
                        && !records.areStampedByBroker()
                        && needsOrigins.getAsBoolean());
    }

    private Optional<SourceMark> markAt(SourcePlace place, long metMillis, Records records, int index) {
        // Unless keys choose their partitions, records of two generations are in no order.
        int generation = stage.partitioner() == Partitioner.NONE ? 0 : place.generation();
        if (metMillis == SourceMark.ON_TIME && generation == 0 && !needsOriginsOf(records)) {
            return Optional.empty();
        }
        int keyLength = records.keyLengths()[index];
        int keyHash = keyLength < 0 ? 0 : Keys.hash(records.data(), records.keyStarts()[index], keyLength);
        long name = needsRowOrder.getAsBoolean() ? partition.getAsLong() : SourceMark.UNKNOWN_PARTITION;
        int origin = keyHash ^ stage.input().hashCode();
        if (stage.partitioner() == Partitioner.NONE && name != SourceMark.UNKNOWN_PARTITION) {
            // Such a key has an order only within one partition.
            origin ^= Long.hashCode(name);
        }
        long offset = records.offsets()[index];
        int sender = name == SourceMark.UNKNOWN_PARTITION
                ? Senders.UNKNOWN
                : records.senders().at(offset);
        return Optional.of(new SourceMark(generation, offset, metMillis, origin, name, sender));
    }
}
