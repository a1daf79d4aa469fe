package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Records;

/**
 * One read of a partition, with each key's hash. A record with no key has hash 0.
 *
 * @param partition its id
 * @param serial counts this term's reads, in the order that they were answered
 * @param askedMillis the time of day when the read began
 * @param readJobNanos when it was answered, by {@link Loop#jobNanos}
 * @param firstOffset that of the first record that the read found, even if that is another partition's in a shared log
 */
public record InputBatch(
        int partition,
        long serial,
        long askedMillis,
        long readNanos,
        long readJobNanos,
        long fromOffset,
        long firstOffset,
        Records records,
        int[] hashes,
        int bytes) {
    static InputBatch of(int partition, long serial, long askedMillis, Loop loop, long fromOffset, Records records) {
        return ofPart(partition, serial, askedMillis, loop, fromOffset, records, records);
    }

    /** @param records those of the whole read that are this partition's */
    static InputBatch ofPart(
            int partition, long serial, long askedMillis, Loop loop, long fromOffset, Records whole, Records records) {
        int[] hashes = new int[records.count()];
        int bytes = 0;
        for (int i = 0; i < hashes.length; i++) {
            int keyLength = records.keyLengths()[i];
            hashes[i] = keyLength >= 0 ? Keys.hash(records.data(), records.keyStarts()[i], keyLength) : 0;
            bytes += Records.BYTES_PER_RECORD + keyLength + records.valueLengths()[i] + records.headerLength(i);
        }
        return new InputBatch(
                partition,
                serial,
                askedMillis,
                loop.nanos(),
                loop.jobNanos(),
                fromOffset,
                whole.count() > 0 ? whole.offsets()[0] : Long.MAX_VALUE,
                records,
                hashes,
                bytes);
    }
}
