package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.time.Frontier;
import dev.tidewater.engine.time.LowestMark;
import dev.tidewater.engine.time.RangeWatermark;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.join.SteppedTime;
import dev.tidewater.engine.worker.ticks.PastEnds;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The time of day up to which one range has processed the job's input. A job's timer in processing time fires when this clock passes it.
 *
 * <p>The clock moves in steps, each of which is an offset and a time. A range that reads one of the job's inputs gets a step by asking where
 * its partition ends. A later stage gets one from the marks of the stages before it. No record's timestamp is used, and the range
 * stores nothing. A new owner asks again, and takes the earlier steps from {@link PastEnds} if it can.
 *
 * <p>For example, a timer falls due at 12:00:15. The range asks, and the partition ends at offset 900. The events before 900 run first, and may
 * cancel the timer. The timer goes before the event at 900.
 *
 * <p>Only such evidence moves the clock. A source that cannot be read, an open transaction or a held record holds it for as long as that lasts.
 */
public final class InputClock implements Frontier.InputTimes {
    /** An election in Kafka fails a question or two. */
    private static final int FAILURES_TO_REPORT = 3;

    /** How a range finds the ends of its sources. */
    public sealed interface Ends {
        /** @param partitions gives the partition that an id stands for */
        record OfInput(EndQuestions kafka, IntFunction<Partition> partitions) implements Ends {
            Partition partitionOf(InputQueue queue) {
                return partitions.apply(queue.range().partition());
            }
        }

        /**
         * @param senders the partitions of the stages that write its topic, as the job numbers them
         * @param wish asks every term for new marks
         */
        record OfSenders(List<Integer> senders, Runnable wish) implements Ends {}
    }

    private static final class Source {
        final InputQueue queue;
        final SteppedTime steps = new SteppedTime();
        boolean isAsking;

        /** Of its last questions in a row, and why the last one failed. */
        int failures;

        String failure = "";

        Source(InputQueue queue) {
            this.queue = queue;
        }

        void onFailure(String why) {
            failures++;
            failure = why;
        }
    }

    private final List<Source> sources;
    private final Ends ends;
    private final LowestMark marks;
    private final TimeOfDay clock;
    private final Runnable wake;

    /** Null if it holds no records. */
    private @Nullable LongUnaryOperator behindHeld;

    /** Null unless it has timers of the job's own, and reads one partition of an input. */
    private @Nullable PastEnds past;

    private long passedMillis = WatermarkRule.NONE;

    /** @param queues the range's sources, with its own partition first */
    public InputClock(List<InputQueue> queues, Ends ends, TimeOfDay clock, Runnable wake) {
        this.sources = queues.stream().map(Source::new).toList();
        this.ends = ends;
        this.marks = new LowestMark(ends instanceof Ends.OfSenders internal ? internal.senders() : List.of());
        this.clock = clock;
        this.wake = wake;
    }

    /**
     * Says that records may leave the input and wait in the state, for a table or for their turns. So may a change of a broadcast table.
     *
     * @param delay gives each time back once all that was held before it has gone on. It follows those that were given earlier
     */
    public void lagBehind(LongUnaryOperator delay) {
        behindHeld = behindHeld == null ? delay : behindHeld.andThen(delay);
    }

    /** Gives it the steps that nobody here has asked for, or that it has had to forget. */
    public void recallFrom(PastEnds ticks) {
        past = ticks;
    }

    /** Whether it has every step that can be had before a queued record. If not, it sets about finding them. */
    boolean hasStepsBefore(long offset) {
        return past == null || past.reaches(offset);
    }

    /** At the head of the input. */
    public long millis() {
        long reached = reachedMillis();
        if (behindHeld != null && passedMillis < reached) {
            passedMillis = Math.max(passedMillis, behindHeld.applyAsLong(reached));
        }
        return behindHeld == null ? reached : passedMillis;
    }

    private long reachedMillis() {
        long lowest = Long.MAX_VALUE;
        for (int i = 0; i < sources.size(); i++) {
            Source source = sources.get(i);
            lowest = Math.min(lowest, source.steps.advanceTo(source.queue.position()));
        }
        return past == null ? lowest : Math.max(lowest, past.millis());
    }

    /** Before a record that has been read. */
    long millisAt(long offset) {
        long reached = millis();
        // Nobody knows yet which of the records before it will be held, or how far its other sources will be by then.
        if (behindHeld != null || sources.size() > 1) {
            return reached;
        }
        long own = sources.getFirst().steps.at(offset);
        return past == null ? own : Math.max(own, past.millisAt(offset));
    }

    /** What keeps it from passing a time, if the range has no record to process. */
    public Wait waitBefore(long millis) {
        if (reachedMillis() >= millis) {
            return Wait.TABLE;
        }
        return ends instanceof Ends.OfSenders ? Wait.EARLIER_STAGE : Wait.INPUT;
    }

    /** Empty unless Kafka keeps failing to say where a source ends. Its records may still be read meanwhile. */
    public Optional<Problem> problem() {
        for (Source source : sources) {
            if (source.failures >= FAILURES_TO_REPORT && ends instanceof Ends.OfInput input) {
                Partition partition = input.partitionOf(source.queue);
                return Optional.of(InputProblem.INPUT_UNAVAILABLE.of(
                        partition,
                        "timers wait until Kafka says where " + partition + " ends: " + source.failure
                                + ". Check the brokers, and that this worker can reach them all"));
            }
        }
        return past == null ? Optional.empty() : past.problem();
    }

    /** Says that a timer of this range waits for the clock to pass the present. */
    public void onTimerDue() {
        if (ends instanceof Ends.OfSenders internal) {
            internal.wish().run();
        }
        advance();
    }

    /** Does this range's own part in having the clock pass the present. */
    public void advance() {
        sources.forEach(this::ask);
    }

    @Override
    public void onMarks(long offset, List<RangeWatermark> times) {
        long before = marks.lowest();
        // A sender whose clock is ahead must not answer for times that have yet to come.
        long nowMillis = clock.nowMillis();
        times.forEach(mark -> marks.raise(new RangeWatermark(mark.range(), Math.min(mark.watermark(), nowMillis))));
        if (marks.lowest() > before) {
            sources.getFirst().steps.add(offset + 1, marks.lowest());
        }
    }

    /** Repeats the questions that have failed. */
    public void tick() {
        for (Source source : sources) {
            if (source.failures > 0) {
                ask(source);
            }
        }
    }

    /** A question that finds a growth is never answered. The range is then succeeded by one that reads the added partitions. */
    private void ask(Source source) {
        if (source.isAsking || !(ends instanceof Ends.OfInput input)) {
            return;
        }
        source.isAsking = true;
        InputQueue queue = source.queue;
        long position = queue.position();
        input.kafka().ask(input.partitionOf(queue), queue.partitionCheck()::whenNotGrown, answer -> {
            source.isAsking = false;
            switch (answer) {
                case Result.Failed<EndQuestions.End> failed -> source.onFailure(failed.detail());
                case Result.Ok<EndQuestions.End>(EndQuestions.End end)
                when queue.hasLostItsTail(position, end.offset()) ->
                    source.onFailure("it has lost records that the job had read");
                case Result.Ok<EndQuestions.End>(EndQuestions.End end) -> {
                    source.failures = 0;
                    source.steps.add(end.offset(), end.millis());
                    wake.run();
                }
            }
        });
    }
}
