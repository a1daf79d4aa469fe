package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.time.Frontier;
import dev.tidewater.engine.time.LowestMark;
import dev.tidewater.engine.time.RangeWatermark;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.join.SteppedTime;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The time of day up to which one range has processed the job's input. A job's timer in processing time fires when this clock passes it.
 *
 * <p>The clock moves in steps, each of which is an offset and a time. A range that reads one of the job's inputs gets a step by asking where
 * its partition ends. A later stage gets one from the marks of the stages before it. No record's timestamp is used, and nothing is
 * stored: a new owner asks again.
 *
 * <p>For example, a worker comes back at 12:00:25 and finds a timer that fell due at 12:00:15. It asks, and the partition ends at offset 900.
 * The events before 900 run first, and may cancel the timer. The timer goes before the event at 900.
 *
 * <p>A source that cannot be read, or a held record that does not go on, holds the clock for {@link #PATIENCE}, and no longer.
 */
public final class InputClock implements Frontier.InputTimes {
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    /** How a range finds the ends of its sources. */
    public sealed interface Ends {
        /** @param partitions gives the partition that an id stands for */
        record OfInput(StableEnds kafka, IntFunction<Partition> partitions) implements Ends {}

        /**
         * @param senders the partitions of the stages that write its topic, as the job numbers them
         * @param wish asks every term for new marks
         */
        record OfSenders(List<Integer> senders, Runnable wish) implements Ends {}
    }

    private static final class Source {
        final InputQueue queue;
        final SteppedTime steps = new SteppedTime();
        long awaitedOffset = Long.MIN_VALUE;
        boolean isAsking;
        boolean hasFailed;

        /** Since the last tick. */
        boolean wasAnswered;

        long lastReadOffset;
        long unreadableNanos;

        Source(InputQueue queue) {
            this.queue = queue;
        }
    }

    private final List<Source> sources;
    private final Ends ends;
    private final LowestMark marks;
    private final TimeOfDay clock;
    private final Runnable wake;

    /** Null if it holds no records. */
    private @Nullable LongUnaryOperator behindHeld;

    private long releasedMillis = WatermarkRule.NONE;
    private long passedMillis = WatermarkRule.NONE;
    private long heldNanos;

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

    /** At the head of the input. */
    public long millis() {
        long reached = reachedMillis();
        if (behindHeld != null && passedMillis < reached) {
            long released = behindHeld.applyAsLong(reached);
            heldNanos = released > releasedMillis ? 0 : heldNanos;
            releasedMillis = released;
            // Records are held for as long as a table cannot be read, and timers must not be.
            passedMillis = heldNanos < PATIENCE.toNanos() ? Math.max(passedMillis, released) : reached;
        }
        return behindHeld == null ? reached : passedMillis;
    }

    private long reachedMillis() {
        long lowest = Long.MAX_VALUE;
        for (int i = 0; i < sources.size(); i++) {
            Source source = sources.get(i);
            lowest = Math.min(lowest, source.steps.advanceTo(source.queue.position()));
        }
        return lowest;
    }

    /** Before a record that has been read. */
    long millisAt(long offset) {
        long reached = millis();
        // Nobody knows yet which of the records before it will be held, or how far its other sources will be by then.
        return behindHeld != null || sources.size() > 1
                ? reached
                : sources.getFirst().steps.at(offset);
    }

    /** Whether it depends on earlier stages. */
    public boolean followsSenders() {
        return ends instanceof Ends.OfSenders;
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
        for (Source source : sources) {
            if (source.unreadableNanos >= PATIENCE.toNanos()) {
                source.steps.add(source.queue.readOffset(), clock.nowMillis());
            }
            ask(source);
        }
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

    /** Trouble is counted in ticks, so that a pause of this worker is not taken for an outage of Kafka. */
    public void tick(Duration interval, long nowNanos) {
        heldNanos += millis() < reachedMillis() ? interval.toNanos() : 0;
        for (Source source : sources) {
            source.unreadableNanos = isUnreadable(source, nowNanos) ? source.unreadableNanos + interval.toNanos() : 0;
            source.lastReadOffset = source.queue.readOffset();
            source.wasAnswered = false;
            if (source.hasFailed) {
                ask(source);
            }
        }
    }

    private static boolean isUnreadable(Source source, long nowNanos) {
        InputQueue queue = source.queue;
        if ((source.isAsking || source.hasFailed) && !source.wasAnswered) {
            return true;
        }
        return queue.isEmpty()
                && queue.readOffset() == source.lastReadOffset
                && (queue.readOffset() < source.awaitedOffset
                        || queue.unreadNanos(nowNanos) > 0
                        || queue.waitsFor().equals(Optional.of(Wait.INPUT)));
    }

    private void ask(Source source) {
        if (source.isAsking || !(ends instanceof Ends.OfInput(StableEnds kafka, IntFunction<Partition> partitions))) {
            return;
        }
        source.isAsking = true;
        kafka.ask(
                partitions.apply(source.queue.range().partition()),
                source.queue.partitionCheck()::whenNotGrown,
                found -> {
                    source.isAsking = false;
                    source.hasFailed = found.isEmpty();
                    found.ifPresent(end -> {
                        source.wasAnswered = true;
                        source.awaitedOffset = end.offset();
                        source.steps.add(end.offset(), end.millis());
                        wake.run();
                    });
                });
    }
}
