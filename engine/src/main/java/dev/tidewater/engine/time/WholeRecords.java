package dev.tidewater.engine.time;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Header;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.SentRecord;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the records that a call reads and writes with their headers. A {@link DryCall} must see and refuse just what a real call does. */
public final class WholeRecords {
    private WholeRecords() {}

    public static InputRecord read(Partition partition, Records records, int index) {
        List<Header> headers = OutputRecords.headersOf(records, index, OutputRecords.MAX_INPUT_HEADERS)
                .orElseThrow(() -> new BadRecordException(
                        "its headers are malformed, or more than " + OutputRecords.MAX_INPUT_HEADERS));
        long offset = records.offsets()[index];
        return new InputRecord(
                partition.topic(),
                PreloadOffsets.kafkaPartition(partition.index(), offset),
                PreloadOffsets.kafkaOffset(offset),
                records.timestamps()[index],
                headers);
    }

    /** The record must have a key. */
    public static SentRecord asSent(Partition partition, Records records, int index, int call, long lastReset) {
        long offset = records.offsets()[index];
        int key = records.keyStarts()[index];
        int value = records.valueStarts()[index];
        int valueLength = records.valueLengths()[index];
        return new SentRecord(
                PreloadOffsets.kafkaPartition(partition.index(), offset),
                PreloadOffsets.kafkaOffset(offset),
                records.timestamps()[index],
                OutputRecords.headersOf(records, index, OutputRecords.MAX_INPUT_HEADERS),
                Arrays.copyOfRange(records.data(), key, key + records.keyLengths()[index]),
                valueLength < 0 ? null : Arrays.copyOfRange(records.data(), value, value + valueLength),
                call,
                lastReset);
    }

    /** A null value is left to the codec here, as in any output. */
    public static <K, V> Entry encode(Output<K, V> output, K key, V value, long eventMillis, KeySpelling spelling) {
        return entry(output, key, OutputBytes.ofValue(output, value), List.of(), eventMillis, spelling);
    }

    public static <K, V> Entry encode(
            Output<K, V> output, OutputRecord<K, V> record, long eventMillis, KeySpelling spelling) {
        if (output.isInternal()) {
            throw new IllegalArgumentException("'" + output.topic() + "' lies between stages, so it takes no headers"
                    + " or tombstones; emit a key and a value that holds what the next stage needs");
        }
        V value = record.value();
        byte[] valueBytes = value == null ? null : OutputBytes.ofValue(output, value);
        return entry(output, record.key(), valueBytes, record.headers(), eventMillis, spelling);
    }

    private static <K> Entry entry(
            Output<K, ?> output,
            K key,
            byte @Nullable [] value,
            List<Header> given,
            long eventMillis,
            KeySpelling spelling) {
        List<Header> headers = new ArrayList<>(given.size() + 1);
        for (Header header : given) {
            if (!header.name().startsWith(OutputRecord.RESERVED_PREFIX)) {
                // The job may use its array again before this call takes effect.
                byte[] bytes = header.bytes();
                headers.add(bytes == null ? header : new Header(header.name(), bytes.clone()));
            }
        }
        if (output.hasEventTime() && eventMillis != EventTime.NO_TIMESTAMP) {
            headers.add(new Header(Output.EVENT_TIME_HEADER, Long.toString(eventMillis)));
        }
        return new Entry(OutputBytes.ofKey(output, key, spelling), value, headers);
    }
}
