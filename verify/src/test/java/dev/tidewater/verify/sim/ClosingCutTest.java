package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.engine.storage.schema.GraphDiff;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.Lineage;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Graphs change while numbered uses, and the changes of their plans, keep coming. Each use gets one bill, which begins with its number. */
class ClosingCutTest {
    private static final List<String> NEW_WORKERS = List.of("new1", "new2");
    private static final int KEYS = 500;
    private static final EventTime<String> STAMPS =
            EventTime.<String>ofRecords(Duration.ZERO).lateTo("late");

    /** Its table comes before its stream in the order of the stages. */
    private static final Job JOINING =
            job(pipeline -> priced("priced", pipeline.from(reading("uses")), pipeline.table(reading("plans"))));

    private static final Job COPYING = job(pipeline -> pipeline.from(reading("uses")));
    private static final Job RENAMED =
            job(pipeline -> pipeline.from(reading("uses").named("renamed")));

    private int uses;
    private boolean isSending = true;

    @Test
    void aDroppedJoinFirstFinishesItsEventsEachWithTheRowOfItsTime() {
        StagedChange job = start(JOINING);

        job.offer(COPYING, List.of("plans", "priced"), InputStarts.NONE, NEW_WORKERS);

        assertOneBillEach(job);
        assertThat(job.bills).allMatch(bill -> bill.matches("(\\d+)( plan\\1)?"));
    }

    @Test
    void soDoTwoJoinsInARowWithOneTable() {
        StagedChange job = start(job(pipeline -> {
            Table<String, String> plans = pipeline.table(reading("plans"));
            return priced("again", priced("priced", pipeline.from(reading("uses")), plans), plans);
        }));

        job.offer(COPYING, List.of("plans", "priced", "again"), InputStarts.NONE, NEW_WORKERS);

        assertOneBillEach(job);
        assertThat(job.bills).allMatch(bill -> bill.matches("(\\d+)( plan\\1 plan\\1)?"));
    }

    @Test
    void theStreamOfAKeptJoinMayChangeItsCodec() {
        StagedChange job = start(JOINING);

        job.offer(
                job(pipeline -> {
                    pipeline.from(reading("plans").named("audit"))
                            .filter(_ -> false)
                            .to(StagedChange.BILLS);
                    return pipeline.from(reading("uses"))
                            .map(Long::parseLong)
                            .byKey(Codecs.LONG)
                            .join("priced", pipeline.table(reading("plans")), (use, _) -> "" + use);
                }),
                List.of(),
                InputStarts.NONE,
                NEW_WORKERS);

        assertOneBillEach(job);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrainThatIsInterruptedWhileOnlyTheStreamIsStoppedIsMadeAgain(boolean killsWorker) {
        StagedChange job = start(JOINING);
        AtomicBoolean isInterrupted = new AtomicBoolean();
        Runnable fault = killsWorker
                ? job.cluster.workers().getFirst()::kill
                : () -> job.offer(COPYING, List.of("plans", "priced"), InputStarts.NONE, List.of());
        job.cluster.overhearControllers((_, message) -> {
            if (message instanceof Message.Assignment assignment
                    && assignment.stop().filter(stop -> !stop.ahead().isEmpty()).isPresent()
                    && !isInterrupted.getAndSet(true)) {
                job.world.timeline().after(0, fault);
            }
        });

        job.offer(COPYING, List.of("plans", "priced"), InputStarts.NONE, NEW_WORKERS);

        assertOneBillEach(job);
        assertThat(isInterrupted).isTrue();
    }

    @Test
    void aJoinWhoseSidesHaveOneSourceIsDroppedOnceItsProducersPause() {
        StagedChange job = start(job(pipeline -> {
            Flow<String, String> all = pipeline.from(reading("uses"));
            return priced(
                    "priced",
                    all,
                    all.keyBy(use -> "c" + use, Codecs.STRING, Codecs.STRING).asTable());
        }));

        job.offer(COPYING, List.of("priced"), InputStarts.NONE, NEW_WORKERS);
        job.awaitProblem(UpgradeProblem.GRAPH_CHANGE_WAITING, "Pause the producers");
        isSending = false;

        assertOneBillEach(job);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStageThatHoldsRecordsForTheWatermarkIsDroppedOnlyIfThoseAreGivenUp(boolean isWindow) {
        StagedChange job = start(holding("first", isWindow));

        job.offer(holding("second", isWindow), List.of("first"), InputStarts.NONE, NEW_WORKERS);
        job.awaitProblem(UpgradeProblem.GRAPH_CHANGE_REFUSED, "add --drop first:held");
        assertThat(job.hasChanged()).isFalse();

        job.offer(holding("second", isWindow), List.of("first", "first:held"), InputStarts.NONE, List.of());
        job.await("the change", job::hasChanged);
    }

    @Test
    void suchAStageNeedsNoConsentOnceItHoldsNothing() {
        StagedChange job = start(holding("first", false));

        job.offer(holding("second", false), List.of("first"), InputStarts.NONE, NEW_WORKERS);
        job.awaitProblem(UpgradeProblem.GRAPH_CHANGE_REFUSED, "holds records");
        isSending = false;

        assertOneBillEach(job);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aStageThatReplacesAnotherReadsNothingAgain(boolean resumes, boolean grows) {
        StagedChange job = start(COPYING);
        if (grows) {
            job.cluster
                    .kafka()
                    .grow("uses", job.cluster.kafka().partitions("uses").size() + 1);
            job.world.timeline().runFor(15 * Timeline.SECONDS);
        }
        StartAt start = resumes ? new StartAt.Resume() : new StartAt.Latest();

        job.offer(RENAMED, List.of("uses"), startingAt(start), NEW_WORKERS);

        assertOneBillEach(job);
    }

    @Test
    void norDoesOneThatIsGivenAnEarlierTime() {
        StagedChange job = start(COPYING);

        job.offer(RENAMED, List.of("uses"), startingAt(new StartAt.Time(0)), NEW_WORKERS);

        assertOneBillEach(job);
    }

    @Test
    void oneThatWouldAppendEveryResultAgainIsToldToResume() {
        StagedChange job = start(COPYING);

        job.offer(RENAMED, List.of("uses"), startingAt(new StartAt.Earliest()), NEW_WORKERS);
        job.awaitProblem(UpgradeProblem.GRAPH_CHANGE_REFUSED, "Give --start uses=resume");
        job.offer(RENAMED, List.of("uses"), startingAt(new StartAt.Resume()), List.of());

        assertOneBillEach(job);
    }

    private static InputStarts startingAt(StartAt start) {
        return new InputStarts(Map.of("uses", start), Optional.empty());
    }

    @Test
    void whatWasLateForAStageIsLateForTheOneThatResumesIt() {
        EventTime<String> time =
                EventTime.<String>of(Long::parseLong, Duration.ZERO).lateTo("late");
        Job first = job(pipeline -> pipeline.from(reading("uses").eventTime(time)));
        Job second =
                job(pipeline -> pipeline.from(reading("uses").named("renamed").eventTime(time)));
        StagedChange job = new StagedChange(first, first);
        job.start(NEW_WORKERS.size());
        job.send("uses", "ann", "500");
        job.await("the first bill", () -> !job.bills.isEmpty());

        job.offer(second, List.of("uses"), startingAt(new StartAt.Resume()), NEW_WORKERS);
        job.await("the change", job::hasChanged);
        job.send("uses", "ann", "5");
        job.send("uses", "ann", "501");
        job.await("the last bill", () -> job.bills.contains("501"));

        assertThat(job.bills).containsExactly("500", "501");
    }

    @Test
    void aJoinIsDroppedBesideOneWhoseTableComesFromTheSameStream() {
        StagedChange job = start(besideASelfJoin(true));

        job.offer(besideASelfJoin(false), List.of("plans", "priced"), InputStarts.NONE, NEW_WORKERS);

        assertOneBillEach(job);
    }

    @Test
    void aJoinAsOfBecomesAPlainJoinOnlyUnderANewName() {
        JobSchema running = JobSchema.of(windowBehind(true), List.of());

        assertThat(new GraphDiff(running, List.of(), Lineage.UNKNOWN, windowBehind(false), Map.of())
                        .obstacle(List.of("priced:timers")))
                .get()
                .asString()
                .contains("would lose the changes of its table");
    }

    @Test
    void timersThatAnEarlierChangeHasDroppedKeepNoWindowBehindAJoinOpen() {
        ProcessFunction<String, String, String> reminding = new ProcessFunction<>() {
            @Override
            public void process(String key, String use, Context context, Consumer<String> out) {
                context.timers().set(Timer.inEventTime(context.timestampMillis() + 1_000));
                out.accept(use);
            }

            @Override
            public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {}
        };
        Output<String, String> priced = Output.internal("priced", Codecs.STRING, Codecs.STRING);
        Job withoutTimers = reading("uses")
                .eventTime(STAMPS)
                .writing(priced)
                .process((_, use, context) -> context.emit(priced, use, use))
                .then(Job.reading(priced).process((_, _, _) -> {}));
        StagedChange job = start(job(pipeline -> pipeline.from(reading("uses").eventTime(STAMPS))
                .keyBy(use -> use, Codecs.STRING, Codecs.STRING)
                .process("priced", reminding)));
        job.offer(withoutTimers, List.of("priced:timers"), InputStarts.NONE, NEW_WORKERS);
        job.completeChange();

        job.cluster.kafka().grow("plans", 1);
        job.offer(windowBehind(false), List.of(), InputStarts.NONE, List.of("new3", "new4"));
        job.completeChange();
        int closed = job.bills.size();
        job.world.timeline().runFor(10 * Timeline.SECONDS);

        assertThat(job.bills.size()).isGreaterThan(closed + 1_000);
    }

    private static Job besideASelfJoin(boolean prices) {
        return job(pipeline -> {
            Optional<Table<String, String>> plans =
                    prices ? Optional.of(pipeline.table(reading("plans"))) : Optional.empty();
            Flow<String, String> all = pipeline.from(reading("uses"));
            priced("self", all, all.byKey(Codecs.STRING).asTable())
                    .filter(_ -> false)
                    .to(StagedChange.BILLS);
            return plans.map(table -> priced("priced", all, table)).orElse(all);
        });
    }

    private static Job windowBehind(boolean isAsOf) {
        return windowBehind(
                (keyed, plans) -> (isAsOf ? keyed.inTimeOrder() : keyed).join("priced", plans.get(), (use, _) -> use));
    }

    private static Job windowBehind(
            BiFunction<KeyedFlow<String, String>, Supplier<Table<String, String>>, Flow<String, String>> operator) {
        return job(pipeline -> {
            Flow<String, String> joined = operator.apply(
                    pipeline.from(reading("uses").eventTime(STAMPS)).keyBy(use -> use, Codecs.STRING, Codecs.STRING),
                    () -> pipeline.table(reading("plans").eventTime(STAMPS)));
            return joined.keyBy(use -> use, Codecs.STRING, Codecs.STRING)
                    .window(Windows.tumbling(Duration.ofSeconds(1)))
                    .aggregate("counted", Aggregate.count())
                    .map(String::valueOf);
        });
    }

    private StagedChange start(Job first) {
        StagedChange job = new StagedChange(first, first);
        job.start(NEW_WORKERS.size());
        keepSending(job);
        job.await("some bills", () -> job.bills.size() > 100);
        return job;
    }

    private void keepSending(StagedChange job) {
        if (isSending) {
            String key = "c" + ++uses % KEYS;
            if (!job.cluster.kafka().partitions("plans").isEmpty()) {
                job.send("plans", key, "plan" + uses);
            }
            job.send("uses", key, String.valueOf(uses));
            job.world.timeline().after(4 * Timeline.MILLIS, () -> keepSending(job));
        }
    }

    private void assertOneBillEach(StagedChange job) {
        job.await("the change", job::hasChanged);
        job.world.timeline().runFor(2 * Timeline.SECONDS);
        isSending = false;
        job.await("every bill", () -> job.bills.size() >= uses);
        job.world.timeline().runFor(2 * Timeline.SECONDS);

        assertThat(job.bills.stream()
                        .map(bill -> Integer.valueOf(bill.split(" ", -1)[0]))
                        .sorted()
                        .toList())
                .isEqualTo(IntStream.rangeClosed(1, uses).boxed().toList());
    }

    private static Job holding(String name, boolean isWindow) {
        EventTime<String> time = EventTime.<String>ofRecords(Duration.ofSeconds(1))
                .idleAfter(Duration.ofSeconds(2))
                .lateTo("late");
        return job(pipeline -> {
            KeyedFlow<String, String> keyed =
                    pipeline.from(reading("uses").eventTime(time)).keyBy(use -> use, Codecs.STRING, Codecs.STRING);
            return isWindow
                    ? keyed.window(Windows.tumbling(Duration.ofSeconds(1)))
                            .aggregate(name, Aggregate.count())
                            .map(String::valueOf)
                    : keyed.inTimeOrder().reduce(name, (_, use) -> use);
        });
    }

    private static Flow<String, String> priced(String name, Flow<String, String> flow, Table<String, String> plans) {
        return flow.byKey(Codecs.STRING).join(name, plans, (use, plan) -> use + " " + plan.orElse("none"));
    }

    private static Stage.Builder<String, String> reading(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING);
    }

    private static Job job(Function<Pipeline, Flow<String, String>> bills) {
        Pipeline pipeline = new Pipeline();
        bills.apply(pipeline).to(StagedChange.BILLS);
        return pipeline.job();
    }
}
