package dev.tidewater.engine.worker.order;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.FeatureGate;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.join.StagesOnTheWay;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Says which of a job's stages have an {@link InputClock}, and makes those of one term's ranges. Stages are numbered as in the job. */
public final class InputClocks {
    private final Job job;
    private final JobTopology layout;
    private final FeatureGate features;
    private final EndQuestions kafka;
    private final TimeOfDay clock;

    /** Those that the log allows to have timers, and those that send to them. Another worker's code may give them timers of the job's own. */
    private final StagesOnTheWay involved;

    /** The same for the timers of the job's own that this worker's code has. */
    private final StagesOnTheWay awaited;

    private final boolean hasMarks;

    public InputClocks(Job job, JobTopology layout, FeatureGate features, EndQuestions kafka, TimeOfDay clock) {
        this.job = job;
        this.layout = layout;
        this.features = features;
        this.kafka = kafka;
        this.clock = clock;
        this.involved = new StagesOnTheWay(
                job, stage -> layout.inputs().get(job.stages().indexOf(stage)).timers());
        this.awaited = new StagesOnTheWay(job, Stage::hasJobsTimers);
        this.hasMarks = involved.stream().anyMatch(this::readsMarks);
    }

    /** Until then every timer is prompt. */
    public boolean areInUse() {
        return features.has(Feature.TIMERS_AFTER_INPUT);
    }

    /** Whether any stage tells later ones of its clock. */
    public boolean areSent() {
        return hasMarks && areInUse();
    }

    /** Whether a stage's topic carries the clocks of its senders. */
    public boolean readsMarks(int stage) {
        return involved.include(stage) && job.stages().get(stage).isInternal();
    }

    /** Whether a stage tells a later one of its clock. */
    public boolean sendsMarks(Stage<?, ?> stage) {
        return sendsTo(involved, stage);
    }

    /** Whether a later stage has timers that wait for those marks, by this worker's code. */
    public boolean sendsAwaitedMarks(Stage<?, ?> stage) {
        return sendsTo(awaited, stage);
    }

    private boolean sendsTo(StagesOnTheWay receivers, Stage<?, ?> stage) {
        return receivers.stream()
                .anyMatch(later -> job.sendersTo(job.stages().get(later)).contains(stage));
    }

    /**
     * Null if no timer depends on the range.
     *
     * @param queues its sources, with its own partition first
     */
    public @Nullable InputClock newClock(
            List<InputQueue> queues,
            InputClock.Ends.OfSenders senders,
            IntFunction<Partition> partitions,
            Runnable wake) {
        int stage = layout.stageOf(queues.getFirst().range().partition());
        if (!awaited.include(stage) && !sendsMarks(job.stages().get(stage))) {
            return null;
        }
        return new InputClock(
                queues, readsMarks(stage) ? senders : new InputClock.Ends.OfInput(kafka, partitions), clock, wake);
    }
}
