package dev.tidewater.engine.worker.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.input.InputFetcher;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.input.PartitionCheck;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a range's {@link Sequencer} promises, over a real input queue and a real {@link InputClock}. No state is involved. */
class SequencerTest {
    private static final JobTopology LAYOUT =
            new JobTopology("test", List.of(new JobTopology.Input("in", "in", 1, true)), List.of());
    private static final Duration TICK = Duration.ofMillis(100);

    /** The timers of one key, and the calls and tables around them. */
    private final class Surroundings implements TimerSchedule, StartedCalls, Gate {
        final TreeSet<Long> eventTime = new TreeSet<>();
        final TreeSet<Long> prompt = new TreeSet<>();
        final TreeSet<Long> afterInput = new TreeSet<>();
        long watermark = Long.MIN_VALUE;

        @Nullable
        Wait parkedFor;

        @Nullable
        DueTimes fixed;

        @Nullable
        KeyedTimer startedTimer;

        boolean hasStartedEvent;
        boolean areTablesReady = true;
        boolean areTimersLoading;

        @Override
        public long nowMillis() {
            return now();
        }

        @Override
        public boolean followsTable() {
            return false;
        }

        @Override
        public boolean mayBeDue(long bound, DueTimes times, int eventHash) {
            return areTimersLoading || firstDue(bound, times, eventHash).isPresent();
        }

        @Override
        public Optional<KeyedTimer> firstDue(long bound, DueTimes times, int eventHash) {
            return first(eventTime, watermark, "event time")
                    .or(() -> first(prompt, times.readMillis(), "prompt"))
                    .or(() -> first(afterInput, times.inputMillis(), "after input"));
        }

        private Optional<KeyedTimer> first(TreeSet<Long> timers, long limit, String tag) {
            return timers.headSet(limit, true).stream()
                    .findFirst()
                    .map(millis -> new KeyedTimer(
                            new byte[1], Timer.inProcessingTime(millis).tagged(tag)));
        }

        @Override
        public long earliestAfterInput() {
            return afterInput.isEmpty() ? Long.MAX_VALUE : afterInput.first();
        }

        @Override
        public boolean hasOverdue() {
            return !afterInput.headSet(now(), true).isEmpty();
        }

        @Override
        public Optional<Timer> peek() {
            return Optional.empty();
        }

        @Override
        public @Nullable Wait headWaitsFor() {
            return parkedFor;
        }

        @Override
        public @Nullable KeyedTimer startedTimer() {
            return startedTimer;
        }

        @Override
        public boolean hasStartedEvent() {
            return hasStartedEvent;
        }

        @Override
        public long watermark() {
            return watermark;
        }

        @Override
        public @Nullable DueTimes fixedTimes() {
            return fixed;
        }

        @Override
        public void beginTurn() {}

        @Override
        public boolean admitsEvent() {
            return areTablesReady;
        }

        @Override
        public boolean admitsTimer() {
            return areTablesReady;
        }

        @Override
        public boolean holdsEvents() {
            return false;
        }
    }

    private final ManualLoop loop = new ManualLoop();
    private int questions;
    private final MemoryLog log = new MemoryLog(loop, 1, _ -> false) {
        @Override
        public void confirmPosition(Partition partition, Consumer<Result<Position>> then) {
            questions++;
            super.confirmPosition(partition, then);
        }

        /** A transaction is open from the second record on. */
        @Override
        public void findStableEnd(Partition partition, Consumer<Result<Long>> then) {
            super.findStableEnd(partition, found -> then.accept(found.map(end -> Math.min(end, 1))));
        }
    };
    private final InputFetcher inputs = new InputFetcher(
            new Ports(loop, log, null, null, null, null, new Random(1)),
            Settings.DEFAULTS,
            new Topics("test"),
            LAYOUT,
            _ -> PartitionCheck.Stake.NOTHING,
            _ -> false,
            () -> 0,
            () -> 0,
            () -> {});
    private final InputQueue input = open();
    private final EndQuestions ends = new EndQuestions(loop, log, this::now, TICK::toNanos);
    private final InputClock clock = clockOf(input);
    private final Surroundings around = new Surroundings();
    private @Nullable Wait firstHold;
    private @Nullable Wait secondHold;
    private @Nullable Wait blockage;
    private final Sequencer sequencer = new Sequencer(
            input,
            around,
            new TimerClock(around, clock, loop::nanos),
            around,
            around,
            List.of(() -> firstHold, () -> secondHold),
            () -> blockage);

    @Test
    void eventsGoInOrderAndTheAnswerStandsUntilItsEventIsRemoved() {
        arrive(2);

        assertThat(sequencer.beginTurn()).isTrue();
        assertThat(List.of(sequencer.next(), sequencer.next())).containsOnly(Next.Call.EVENT);
        assertThat(status()).contains(Wait.TURN);
        assertThat(turn()).containsExactly("event 0", "event 1");
        assertThat(sequencer.next()).isEqualTo(Next.Idle.INSTANCE);
        assertThat(status()).isEmpty();
    }

    @Test
    void timersThatAreDueGoBeforeTheNextEventAndOthersDoNot() {
        around.eventTime.addAll(List.of(90L, 101L));
        around.watermark = 100;
        around.prompt.addAll(List.of(now(), now() + 60_000));
        arrive(1);

        assertThat(turn()).containsExactly("event time", "prompt", "event 0");
    }

    @Test
    void anOverdueTimerGoesAtTheEndThatIsFirstSeenAfterwards() {
        arrive(2);
        around.afterInput.add(now() + 10);
        pass();
        askIfOverdue();
        arrive(1);

        assertThat(turn()).containsExactly("event 0", "event 1", "after input", "event 2");
    }

    @Test
    void anEndThatWasSeenBeforeATimerFellDueDoesNotReleaseIt() {
        clock.advance();
        pass();
        around.afterInput.add(now());
        arrive(1);

        assertThat(turn()).containsExactly("event 0");
        askIfOverdue();
        assertThat(turn()).containsExactly("after input");
    }

    @Test
    void aTimerGoesBehindTheRecordsThatAnOpenTransactionHides() {
        arrive(3);
        around.afterInput.add(now());
        askIfOverdue();

        assertThat(turn()).containsExactly("event 0", "event 1", "event 2", "after input");
    }

    @Test
    void aWaitingEventGoesBeforeTimersThatFellDueAfterItWasRead() {
        arrive(1);
        pass();
        around.prompt.add(now());

        assertThat(turn()).containsExactly("event 0", "prompt");
    }

    @Test
    void theRangesOfAPartitionShareOneQuestionARound() {
        InputClock other = clockOf(open());

        for (int milli = 0; milli < TICK.toMillis() * 3; milli++) {
            clock.advance();
            other.advance();
            loop.runFor(Duration.ofMillis(1).toNanos());
        }

        assertThat(questions).isBetween(3, 4);
        assertThat(other.millis()).isEqualTo(clock.millis()).isPositive();
    }

    @Test
    void noTimerGoesBeforeACallThatHasFixedItsTimes() {
        around.fixed = new DueTimes(0, 0, 0);
        pass();
        around.prompt.add(now());
        arrive(1);

        assertThat(turn()).containsExactly("event 0");
    }

    @Test
    void theFirstHoldStopsTheTurnAndIsShownOnlyWhileThereIsWork() {
        firstHold = Wait.STORE;
        secondHold = Wait.TABLE;
        assertThat(sequencer.beginTurn()).isFalse();
        assertThat(status()).isEmpty();

        around.prompt.add(now());
        assertThat(sequencer.beginTurn()).isFalse();
        assertThat(status()).contains(Wait.STORE);
        firstHold = null;
        assertThat(sequencer.beginTurn()).isFalse();
        assertThat(status()).contains(Wait.TABLE);

        secondHold = null;
        assertThat(status()).as("until its next turn").contains(Wait.TABLE);
        assertThat(turn()).containsExactly("prompt");
    }

    @Test
    void aBlockedOrParkedCallOrATableStopsTimersAndEventsAlike() {
        around.prompt.add(now());
        arrive(1);
        blockage = Wait.CALL;
        around.parkedFor = Wait.SERVICE;
        around.areTablesReady = false;

        assertThat(turn()).isEmpty();
        assertThat(status()).contains(Wait.CALL);
        blockage = null;
        assertThat(turn()).isEmpty();
        assertThat(status()).contains(Wait.SERVICE);
        around.parkedFor = null;
        assertThat(turn()).isEmpty();
        assertThat(status()).contains(Wait.TABLE);
        around.areTablesReady = true;
        assertThat(turn()).containsExactly("prompt", "event 0");
    }

    @Test
    void aCallThatHasBeenParkedKeepsItsTurn() {
        arrive(1);
        around.prompt.add(now());
        around.hasStartedEvent = true;

        assertThat(sequencer.beginTurn()).isTrue();
        assertThat(sequencer.next()).isEqualTo(Next.Call.EVENT);

        around.hasStartedEvent = false;
        around.startedTimer = new KeyedTimer(new byte[1], Timer.inProcessingTime(now() + 1));
        assertThat(sequencer.next()).isEqualTo(Next.Call.TIMER);
        assertThat(sequencer.dueTimer()).containsSame(around.startedTimer);
    }

    @Test
    void noEventRunsWhileTimersThatMayBeDueAreBeingLoaded() {
        arrive(1);
        around.areTimersLoading = true;

        assertThat(sequencer.beginTurn()).isTrue();
        assertThat(sequencer.next()).isEqualTo(Next.Call.TIMER);
        assertThat(sequencer.dueTimer()).isEmpty();
        assertThat(sequencer.awaitsTimers()).isTrue();
        assertThat(status()).contains(Wait.TIMERS);
    }

    @Test
    void aTimerIsGivenOnlyWhenItIsNext() {
        arrive(1);
        assertThat(sequencer.beginTurn()).isTrue();
        assertThat(sequencer.next()).isEqualTo(Next.Call.EVENT);

        assertThatThrownBy(sequencer::dueTimer).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void theEventsOfOneReadShareTheirTimes() {
        arrive(2);
        assertThat(sequencer.beginTurn()).isTrue();
        assertThat(sequencer.next()).isEqualTo(Next.Call.EVENT);
        DueTimes first = sequencer.times();

        input.removeHead();

        assertThat(sequencer.next()).isEqualTo(Next.Call.EVENT);
        assertThat(sequencer.times()).isSameAs(first);
    }

    /** Makes every call that the sequencer gives. */
    private List<String> turn() {
        List<String> calls = new ArrayList<>();
        boolean hasTurn = sequencer.beginTurn();
        while (hasTurn && sequencer.next() instanceof Next.Call call) {
            if (call == Next.Call.EVENT) {
                calls.add("event " + input.position());
                input.removeHead();
            } else {
                Timer timer = sequencer.dueTimer().orElseThrow().timer();
                calls.add(timer.tag());
                Map.of("event time", around.eventTime, "prompt", around.prompt, "after input", around.afterInput)
                        .get(timer.tag())
                        .pollFirst();
            }
        }
        return calls;
    }

    private Optional<Wait> status() {
        return sequencer.waitsFor();
    }

    private void askIfOverdue() {
        assertThat(around.hasOverdue()).isTrue();
        clock.onTimerDue();
        pass();
    }

    private void arrive(int events) {
        IntStream.range(0, events).forEach(_ -> log.add(LAYOUT.locate(0), new byte[1], new byte[1]));
        pass();
    }

    private void pass() {
        for (int i = 0; i < 2; i++) {
            inputs.refill();
            loop.runFor(TICK.toNanos());
        }
    }

    private long now() {
        return 1_000 + Duration.ofNanos(loop.nanos()).toMillis();
    }

    private InputQueue open() {
        InputQueue queue = inputs.open(Range.whole(0), 0);
        queue.start(Checkpoint.empty(new Epoch(1), Range.whole(0), 0), Optional.empty());
        return queue;
    }

    private InputClock clockOf(InputQueue queue) {
        return new InputClock(List.of(queue), new InputClock.Ends.OfInput(ends, LAYOUT::locate), this::now, () -> {});
    }
}
