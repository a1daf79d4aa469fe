package dev.tidewater.engine.time;

import dev.tidewater.api.EventTime;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the event time of one partition's records. It goes by the record alone, so all the partition's ranges agree. */
public final class RecordTimes<K, V> implements BoundedLateness.Timestamps {
    private final Stage<K, V> stage;
    private final EventTime<V> time;
    private final int partition;
    private final PartitionHistory history;

    /** @param partition as Kafka numbers them */
    public RecordTimes(Stage<K, V> stage, int partition, PartitionHistory history) {
        this.stage = stage;
        this.time = Objects.requireNonNull(stage.eventTime());
        this.partition = partition;
        this.history = history;
    }

    /**
     * The time by which a record moves the watermark, or {@link WatermarkRule#NONE} if it is bad.
     *
     * @throws UnknownSchemaException if this build cannot tell
     */
    @Override
    public long of(Records records, int index) {
        // A tombstone's Kafka timestamp is by another clock than a field, and may be years ahead of events that are
        // replayed.
        return records.valueLengths()[index] < 0 && time.timestamp() != null
                ? WatermarkRule.NONE
                : read(records, index);
    }

    /**
     * The time by which a record is late or not, or {@link WatermarkRule#NONE} if it is bad.
     *
     * @throws UnknownSchemaException only while its schema is pending
     */
    public long ofEvent(Records records, int index) {
        try {
            return read(records, index);
        } catch (UnknownSchemaException unknown) {
            if (unknown.isPending()) {
                throw unknown;
            }
            return WatermarkRule.NONE;
        }
    }

    private long read(Records records, int index) {
        int length = records.valueLengths()[index];
        long recordMillis = records.timestamps()[index];
        if (isTick(records, index)) {
            return recordMillis;
        }
        if ((length < 0 && !stage.takesTombstones()) || !isInPlace(records, index)) {
            return WatermarkRule.NONE;
        }
        try {
            int keyLength = records.keyLengths()[index];
            if (keyLength >= 0) {
                var _ = stage.keyCodec().decodeInput(records.data(), records.keyStarts()[index], keyLength);
            }
            if (length < 0) {
                return recordMillis;
            }
            return time.millisOf(
                    stage.valueCodec().decodeInput(records.data(), records.valueStarts()[index], length), recordMillis);
        } catch (UnknownSchemaException e) {
            throw e;
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            // The range that owns the record meets the same error, and rejects it or holds at it.
            return WatermarkRule.NONE;
        }
    }

    /** As {@link #of}, unless the function rejects the record whatever its key's state is. This costs a call of the function. */
    @SuppressWarnings("NullAway") // As in a real call, only a stage that takes them is given no key or no value.
    public long ofAccepted(Records records, int index, @Nullable BroadcastRows tables) {
        long millis = of(records, index);
        if (millis == WatermarkRule.NONE || isTick(records, index)) {
            return millis;
        }
        int keyLength = records.keyLengths()[index];
        int length = records.valueLengths()[index];
        try {
            K key = keyLength < 0
                    ? null
                    : stage.keyCodec().decodeInput(records.data(), records.keyStarts()[index], keyLength);
            V value = length < 0
                    ? null
                    : stage.valueCodec().decodeInput(records.data(), records.valueStarts()[index], length);
            Supplier<InputRecord> input =
                    () -> WholeRecords.read(new Partition(stage.input(), partition), records, index);
            return DryCall.rejects(stage, key, value, millis, input, tables) ? WatermarkRule.NONE : millis;
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            return WatermarkRule.NONE;
        }
    }

    /** Where any Kafka timestamp is believed, an empty record is a tick of the clock. The warm-up has no other. */
    private boolean isTick(Records records, int index) {
        return records.valueLengths()[index] < 0
                && records.keyLengths()[index] < 0
                && time.timestamp() == null
                && time.allowsFutureTimes();
    }

    private boolean isInPlace(Records records, int index) {
        if (stage.partitioner() == Partitioner.NONE) {
            return true;
        }
        int start = records.keyStarts()[index];
        int length = records.keyLengths()[index];
        return length > 0 && history.explains(stage.partitioner(), records.data(), start, length, partition);
    }
}
