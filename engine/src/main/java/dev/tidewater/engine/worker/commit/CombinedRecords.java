package dev.tidewater.engine.worker.commit;

import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.worker.call.Emitted;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a draft's records for the windows of later stages, and sends one partial aggregate for each key and pane in their place.
 * Nothing is held beyond the draft, or behind a mark for its topic, so commits, moves and watermarks mean what they would without this.
 */
public final class CombinedRecords {
    /** The call that emitted a record. The job's code runs in its name for that record, so that a hang is blamed on it. */
    public interface Emitter {
        void enter();

        void leave();

        /** The highest mark that may have been sent for its key. */
        long markedThrough();
    }

    /** By an output's place among the job's. */
    private final @Nullable TopicCombiner<?, ?>[] byOutput;

    private final List<TopicCombiner<?, ?>> topics = new ArrayList<>();

    CombinedRecords(Job job, CommitDraft draft) {

        List<Output<?, ?>> outputs = job.outputs();
        this.byOutput = new TopicCombiner<?, ?>[outputs.size()];
        for (int place = 0; place < outputs.size(); place++) {
            Output<?, ?> output = outputs.get(place);
            for (Stage<?, ?> stage : job.stages()) {
                if (output.isInternal() && stage.isInternal() && stage.input().equals(output.topic())) {
                    add(stage, place, draft);
                }
            }
        }
    }

    /** Whether the job has anything to combine. */
    public boolean isActive() {
        return !topics.isEmpty();
    }

    /** Later records for these states go as they are, since other code would drop their partial aggregates, but takes records. */
    public void stopFor(List<String> abandonedStates) {
        topics.forEach(topic -> topic.stopIfAmong(abandonedStates));
    }

    /** Returns those of a call's records that it has not held back. */
    public List<Emitted> holdBack(List<Emitted> emitted, Emitter emitter) {
        List<Emitted> rest = new ArrayList<>();
        for (Emitted record : emitted) {
            if (!(record instanceof Emitted.Encoded encoded && holdsBack(encoded, emitter))) {
                rest.add(record);
            }
        }
        return rest;
    }

    /** What the held records would add to the draft as they are. A partial aggregate is hardly ever larger. */
    long bytes() {
        long bytes = 0;
        for (int i = 0; i < topics.size(); i++) {
            bytes += topics.get(i).bytes();
        }
        return bytes;
    }

    /** Adds what it holds for some outputs to the draft. */
    void release(IntPredicate outputs) {
        for (TopicCombiner<?, ?> topic : topics) {
            if (outputs.test(topic.output())) {
                topic.releaseAll();
            }
        }
    }

    private boolean holdsBack(Emitted.Encoded record, Emitter emitter) {
        TopicCombiner<?, ?> topic = byOutput[record.output()];
        return topic != null && topic.holdsBack(record, Envelope.timestampOf(record.value()), emitter);
    }

    private <V> void add(Stage<?, V> reader, int output, CommitDraft draft) {
        if (reader.combiner() != null && reader.combiner().isEnabled()) {
            TopicCombiner<V, ?> topic = new TopicCombiner<>(reader.combiner(), reader.valueCodec(), output, draft);
            byOutput[output] = topic;
            topics.add(topic);
        }
    }
}
