package dev.tidewater.engine.worker.call;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.journal.output.ResultIds;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.protocol.OutputLimits;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.OutputBytes;
import dev.tidewater.engine.worker.state.Unencoded;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;

/** The records that one call emitted, kept apart until it has returned. */
final class Emissions {
    /** Makes the value of a record in an internal topic. */
    interface Envelopes {
        /** @param output its place among the job's */
        byte[] around(byte[] value, int output);
    }

    /** A topic between stages has no room for a record that is within the job's limits. That is no fault of the event. */
    static final class NoRoomException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        NoRoomException(String message) {
            super(message);
        }
    }

    private final Stage<?, ?> stage;
    private final KeySpelling spelling;
    private final Envelopes envelopes;
    private final List<Output<?, ?>> outputs;

    /** The place of each of the stage's outputs among the job's. */
    private final int[] outputPlaces;

    /** By an output's place among the job's. */
    private final IntUnaryOperator maxRecordBytes;

    private final BooleanSupplier hasHugeKey;
    private final List<Emitted> emitted = new ArrayList<>();
    private long emittedBytes;

    Emissions(
            Job job,
            Stage<?, ?> stage,
            KeySpelling spelling,
            IntUnaryOperator maxRecordBytes,
            BooleanSupplier hasHugeKey,
            Envelopes envelopes) {
        this.envelopes = envelopes;
        this.hasHugeKey = hasHugeKey;
        this.maxRecordBytes = maxRecordBytes;
        this.stage = stage;
        this.spelling = spelling;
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
    <K, V> void add(Output<K, V> output, K key, V value, boolean keyIsHot) {
        int index = placeOf(output);
        byte[] keyBytes = OutputBytes.ofKey(output, key, spelling);
        Unencoded<V> late = keyIsHot && output.upserts() ? Unencoded.of(keyBytes, output.valueCodec(), value) : null;
        int maxBytes = maxRecordBytes.applyAsInt(index);
        if (late != null && late.mostBytes() <= maxBytes) {
            keep(new Emitted.LateUpsert(index, late), late.mostBytes() + ResultIds.bytesIn(output));
        } else {
            byte[] encoded = OutputBytes.ofValue(output, value);
            requireWithinLimit(
                    output,
                    (long) keyBytes.length + encoded.length + (output.isInternal() ? Envelope.HEADER_BYTES : 0));
            byte[] valueBytes = output.isInternal() ? envelopes.around(encoded, index) : encoded;
            int bytes = keyBytes.length + valueBytes.length;
            requireRoom(output, bytes, maxBytes);
            keep(new Emitted.Encoded(index, keyBytes, valueBytes), bytes + ResultIds.bytesIn(output));
        }
    }

    void addWhole(Output<?, ?> output, OutputRecords.Entry entry) {
        int index = placeOf(output);
        long bytes = entry.bytes();
        requireWithinLimit(output, bytes);
        requireRoom(output, bytes, maxRecordBytes.applyAsInt(index));
        keep(new Emitted.Whole(index, entry), (int) bytes + ResultIds.bytesIn(output));
    }

    /** Among the job's outputs. */
    private int placeOf(Output<?, ?> output) {
        int place = outputs.indexOf(output);
        if (place < 0) {
            throw new IllegalArgumentException(
                    "stage " + stage.name() + " emits to " + output.topic() + " but does not list it in writing(...)");
        }
        return outputPlaces[place];
    }

    /**
     * A record that no setting would let pass is a bad one between stages or for a huge key, since any sender can cause it.
     *
     * @param bytes without the part of the envelope that depends on timing
     */
    private void requireWithinLimit(Output<?, ?> output, long bytes) {
        int limit = stage.isFront() ? OutputLimits.MAX_REKEYED_BYTES : OutputLimits.MAX_RECORD_BYTES;
        if (bytes > limit) {
            String why = tooLarge(output, bytes) + ": no " + (stage.isFront() ? "re-keyed" : "output")
                    + " record may have more than " + limit;
            throw output.isInternal() || hasHugeKey.getAsBoolean()
                    ? new BadRecordException(why)
                    : new IllegalArgumentException(why);
        }
    }

    private static void requireRoom(Output<?, ?> output, long bytes, int maxBytes) {
        if (bytes > maxBytes) {
            String why = tooLarge(output, bytes) + ", whose max.message.bytes leaves room for " + maxBytes
                    + "; raise that setting";
            throw output.isInternal()
                    ? new NoRoomException(why + " to " + Topics.MAX_INTERNAL_BATCH_BYTES)
                    : new IllegalArgumentException(why);
        }
    }

    private static String tooLarge(Output<?, ?> output, long bytes) {
        return "a record of " + bytes + " bytes is too large for " + output.topic();
    }

    private void keep(Emitted record, int bytes) {
        emitted.add(record);
        emittedBytes += bytes + 16;
    }
}
