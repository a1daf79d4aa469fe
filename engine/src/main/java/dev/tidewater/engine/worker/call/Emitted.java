package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.worker.state.Unencoded;

/** A record for the output with this place among the job's. */
public sealed interface Emitted {
    record Encoded(int output, byte[] key, byte[] value) implements Emitted {}

    /** It has headers or is a tombstone, and is never replaced by a later upsert. */
    record Whole(int output, OutputRecords.Entry entry) implements Emitted {}

    record LateUpsert(int output, Unencoded<?> value) implements Emitted {}
}
