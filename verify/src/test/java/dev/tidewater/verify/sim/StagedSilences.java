package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.EngineTimers;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A job reports devices that are silent, behind some stages that only pass events on. */
abstract class StagedSilences extends StagedTimes {
    static final ValueSpec<Long> DUE = new ValueSpec<>("due", Codecs.LONG);
    static final long QUIET_MILLIS = 5_000;
    static final long PERIOD_MILLIS = 1_000;
    static final int DEVICES = 40;

    /** What an event asks for. */
    static final long HEARTBEAT = 0;

    static final long ECHO = 1;
    static final long TIMER_AT_ONCE = 2;
    static final long ENGINES_TIMER = 3;
    static final long REPEAT_WITH_A_DELAY = 4;
    static final long REPEAT_AT_A_RATE = 5;

    final List<String> lines = new ArrayList<>();

    /** Its argument takes so many nanoseconds of the worker's time. */
    Function<LongConsumer, Job> jobs;

    Supplier<Stage.Builder<String, Long>> source = () -> Job.reading("in", Codecs.STRING, Codecs.LONG);
    Consumer<Cluster> alsoPrepare = _ -> {};
    List<String> devices =
            IntStream.range(0, DEVICES).mapToObj(device -> "device " + device).toList();
    OptionalInt pinnedLevel = OptionalInt.empty();
    long nanosPerFirstCall;
    long nanosPerLastCall;
    long nanosPerTimer;
    boolean isFirstStageBroken;
    String brokenTimer = "";

    void assertOnlyARealSilenceIsReported() {
        assertThat(linesWith("silent")).isEmpty();
        runSeconds(7);
        assertThat(linesWith("silent")).hasSameSizeAs(devices).doesNotHaveDuplicates();
    }

    List<String> linesWith(String word) {
        return lines.stream().filter(line -> line.startsWith(word)).toList();
    }

    /** The sender knows of every growth at once. */
    void beatFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            int partitions = cluster.kafka().partitions("in").size();
            devices.forEach(key -> produce(scenario.partitionOf(key, partitions), key, HEARTBEAT, now()));
            runSeconds(1);
        }
    }

    void startWith(int earlierStages) {
        jobs = spend -> job(earlierStages, spend);
        begin();
    }

    void begin() {
        prepare = each -> {
            alsoPrepare.accept(each);
            pinnedLevel.ifPresent(each::pinFeatureLevel);
            each.deployEach(machine -> new Cluster.Build(jobs.apply(machine.loop()::spend), "", _ -> {}), (_, _) -> {});
            each.kafka().observe((partition, _, record) -> {
                if (partition.topic().equals(OUT.topic())) {
                    lines.add(text(record.value()) + " " + text(record.key()));
                }
            });
        };
        start(() -> jobs.apply(_ -> {}), 0);
    }

    Job job(int earlierStages, LongConsumer spend) {
        List<Job> stages = new ArrayList<>();
        Stage.Builder<String, Long> next = source.get();
        for (int stage = 0; stage < earlierStages; stage++) {
            Output<String, Long> hop = Output.internal("hop-" + stage, Codecs.STRING, Codecs.LONG);
            stages.add(next.writing(hop)
                    .process(inStage(stage, spend, (key, wish, context) -> context.emit(hop, key, wish))));
            next = Job.reading(hop);
        }
        stages.add(next.writing(OUT)
                .onTimer((key, timer, context) -> {
                    spend.accept(nanosPerTimer);
                    onTimer(key, timer, context);
                })
                .process(inStage(earlierStages, spend, (key, wish, context) -> {
                    if (nanosPerLastCall > 0) {
                        spend.accept(nanosPerLastCall);
                    }
                    onEvent(key, wish, context);
                })));
        return stages.stream().reduce(Job::then).orElseThrow();
    }

    private KeyedFunction<String, Long> inStage(int stage, LongConsumer spend, KeyedFunction<String, Long> function) {
        return stage > 0
                ? function
                : (key, wish, context) -> {
                    spend.accept(nanosPerFirstCall);
                    failIf(isFirstStageBroken);
                    function.process(key, wish, context);
                };
    }

    static void onEvent(String key, long wish, Context context) {
        Timers timers = context.timers();
        if (wish == HEARTBEAT) {
            timers.cancel(Timer.inProcessingTime(context.state(DUE).orElse(0L)).tagged("silent"));
            context.state(DUE).set(timers.nowMillis() + QUIET_MILLIS);
            timers.set(Timer.inProcessingTime(context.state(DUE).orElse(0L)).tagged("silent"));
        } else if (wish == ECHO) {
            context.emit(OUT, key, "echo");
        } else if (wish == TIMER_AT_ONCE) {
            timers.set(Timer.inProcessingTime(timers.nowMillis()).tagged("at once"));
        } else if (wish == ENGINES_TIMER) {
            timers.set(Timer.inProcessingTime(timers.nowMillis() + 2 * QUIET_MILLIS)
                    .tagged(EngineTimers.OPERATOR_TAG_START));
        } else {
            timers.set(Timer.inProcessingTime(timers.nowMillis() + PERIOD_MILLIS)
                    .tagged(wish == REPEAT_AT_A_RATE ? "rate" : "delay"));
        }
    }

    void onTimer(String key, Timer timer, Context context) {
        failIf(timer.tag().equals(brokenTimer));
        switch (timer.tag()) {
            case "rate" ->
                context.timers()
                        .set(Timer.inProcessingTime(timer.atMillis() + PERIOD_MILLIS)
                                .tagged("rate"));
            case "delay" ->
                context.timers()
                        .set(Timer.inProcessingTime(context.timers().nowMillis() + PERIOD_MILLIS)
                                .tagged("delay"));
            case EngineTimers.OPERATOR_TAG_START -> context.emit(OUT, key, "engine");
            default -> context.emit(OUT, key, timer.tag());
        }
    }

    private static void failIf(boolean isBroken) {
        if (isBroken) {
            throw new IllegalStateException("the job is broken for now");
        }
    }
}
