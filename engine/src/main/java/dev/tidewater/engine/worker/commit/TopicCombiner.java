package dev.tidewater.engine.worker.commit;

import dev.tidewater.api.Codec;
import dev.tidewater.api.spi.Combiner;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.PartialAggregate;
import dev.tidewater.engine.worker.call.Emitted;
import dev.tidewater.engine.worker.commit.CombinedRecords.Emitter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The {@link CombinedRecords} of one topic. The first record of a key's pane is never held. So a key that comes once costs only a lookup,
 * and the draft knows of every partition that it will write.
 */
final class TopicCombiner<V, A> {
    /** About what a partial aggregate needs to name its state and format. The draft has that much slack. */
    private static final int LABEL_BYTES = 64;

    private record Pane(ByteBuffer key, long number) {}

    private record Held(Emitted.Encoded record, Emitter emitter) {}

    private final Combiner<V, A> combiner;
    private final Codec<V> codec;
    private final int output;
    private final CommitDraft draft;
    private final Map<Pane, List<Held>> panes = new LinkedHashMap<>();
    private long bytes;
    private boolean isStopped;

    TopicCombiner(Combiner<V, A> combiner, Codec<V> codec, int output, CommitDraft draft) {
        this.combiner = combiner;
        this.codec = codec;
        this.output = output;
        this.draft = draft;
    }

    boolean holdsBack(Emitted.Encoded record, long timestampMillis, Emitter emitter) {
        Pane pane = new Pane(ByteBuffer.wrap(record.key()), combiner.paneOf(timestampMillis));
        List<Held> held = panes.get(pane);
        if (held == null) {
            panes.put(pane, new ArrayList<>());
            return false;
        }
        boolean mayBeRejected = timestampMillis <= emitter.markedThrough() || pane.number() == Combiner.NO_PANE;
        boolean isNeededWhole = combiner.passesResultsOn()
                && !(draft.has(Feature.COMBINED_UPDATES) && Envelope.isPlainEvent(record.value()));
        if (mayBeRejected || isNeededWhole || isStopped || draft.watchesWrites()) {
            release(held);
            return false;
        }
        held.add(new Held(record, emitter));
        bytes += sizeOf(record);
        return true;
    }

    void stopIfAmong(List<String> states) {
        isStopped = states.contains(combiner.stateName());
    }

    int output() {
        return output;
    }

    long bytes() {
        return bytes;
    }

    void releaseAll() {
        if (!panes.isEmpty()) {
            panes.values().forEach(this::release);
            panes.clear();
        }
    }

    private void release(List<Held> held) {
        long heldBytes = 0;
        for (Held one : held) {
            heldBytes += sizeOf(one.record());
        }
        bytes -= heldBytes;
        Optional<Emitted.Encoded> partial = held.size() > 1 ? combine(held) : Optional.empty();
        if (partial.isPresent()
                && sizeOf(partial.get()) <= Math.min(heldBytes + LABEL_BYTES, draft.maxRecordBytes(output))) {
            draft.addReleased(partial.get());
        } else {
            for (Held one : held) {
                draft.addReleased(one.record());
            }
        }
        held.clear();
    }

    /** Empty if the job's code fails. The next stage then meets that failure itself, with the record that causes it. */
    private Optional<Emitted.Encoded> combine(List<Held> held) {
        try {
            A soFar = null;
            // If a remedy makes this one late, all of them are.
            long latestMillis = Long.MIN_VALUE;
            for (Held one : held) {
                byte[] value = one.record().value();
                int header = Envelope.headerBytes(value);
                latestMillis = Math.max(latestMillis, Envelope.timestampOf(value));
                one.emitter().enter();
                soFar = combiner.add(soFar, codec.decode(value, header, value.length - header));
                Objects.requireNonNull(soFar);
            }
            PartialAggregate partial =
                    new PartialAggregate(combiner.stateName(), combiner.encode(Objects.requireNonNull(soFar)));
            return Optional.of(new Emitted.Encoded(
                    output, held.getFirst().record().key(), Envelope.ofPartial(latestMillis, partial)));
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            return Optional.empty();
        } finally {
            held.getLast().emitter().leave();
        }
    }

    private static int sizeOf(Emitted.Encoded record) {
        return record.key().length + record.value().length;
    }
}
