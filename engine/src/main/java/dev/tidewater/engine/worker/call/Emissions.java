package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.commit.OutputBuffer;
import dev.tidewater.engine.state.Unencoded;
import dev.tidewater.engine.time.Envelope;
import java.util.ArrayList;
import java.util.List;

/** The records that one call emitted, kept apart until it has returned. */
final class Emissions {
    private final Stage<?, ?> stage;
    private final List<Output<?, ?>> outputs;

    /** The place of each of the stage's outputs among the job's. */
    private final int[] outputPlaces;

    private final List<Emitted> emitted = new ArrayList<>();
    private long emittedBytes;

    Emissions(Job job, Stage<?, ?> stage) {
        this.stage = stage;
        this.outputs = stage.outputs();
        this.outputPlaces = outputs.stream().mapToInt(job.outputs()::indexOf).toArray();
    }

    void clear() {
        emitted.clear();
        emittedBytes = 0;
    }

    List<Emitted> records() {
        return emitted;
    }

    long bytes() {
        return emittedBytes;
    }

    /** @param keyIsHot whether an upsert is likely to be replaced within its commit, so that encoding is best put off */
    <K, V> void add(Output<K, V> output, K key, V value, long timestampMillis, boolean keyIsHot) {
        int place = outputs.indexOf(output);
        if (place < 0) {
            throw new IllegalArgumentException(
                    "stage " + stage.name() + " emits to " + output.topic() + " but does not list it in writing(...)");
        }
        int index = outputPlaces[place];
        byte[] keyBytes = output.keyCodec().encode(key);
        Unencoded<V> late = keyIsHot && output.upserts() ? Unencoded.of(keyBytes, output.valueCodec(), value) : null;
        if (late != null && late.mostBytes() <= OutputBuffer.MAX_RECORD_BYTES) {
            keep(output, new Emitted.LateUpsert(index, late), late.mostBytes());
        } else {
            byte[] encoded = output.valueCodec().encode(value);
            byte[] valueBytes = output.isInternal() ? Envelope.ofEvent(timestampMillis, encoded) : encoded;
            keep(output, new Emitted.Encoded(index, keyBytes, valueBytes), keyBytes.length + valueBytes.length);
        }
    }

    private void keep(Output<?, ?> output, Emitted record, int bytes) {
        if (bytes > OutputBuffer.MAX_RECORD_BYTES) {
            throw new IllegalArgumentException("a record of " + bytes + " bytes is too large for " + output.topic());
        }
        emitted.add(record);
        emittedBytes += bytes + 16;
    }
}
