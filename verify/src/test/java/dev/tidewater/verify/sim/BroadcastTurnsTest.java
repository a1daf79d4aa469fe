package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.WindowUpdate;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three partitions meet under a few keys before a lookup, while workers pause, die and hand ranges over, and savepoints are taken. The price
 * rises once in each round, and every partition then gets some events. Each must see the price of its round, and each window that of the
 * round which closed it. If no node ran in that round, the window sees the price of the round in which one was back.
 *
 * <p>Some shapes also have alarms or early results, which go through the lookup and are then dropped. They must not change what the others see.
 */
class BroadcastTurnsTest {
    private static final int PARTITIONS = 3;
    private static final int KEYS = 2;
    private static final int ROUNDS = 80;
    private static final long WINDOW_MILLIS = 4_000;

    /** An event and a result are a round times this, and a number below it. */
    private static final long ROUND = 1_000_000;

    /** That of an alarm or an early result. */
    private static final String NO_NUMBER = "0";

    /** A new shape must not change the seeds of the others. */
    private static final int SEEDS_PER_RUN = 8;

    enum Shape {
        KEY_BY,
        KEY_BY_AND_SERVICE,
        TWO_KEY_BYS,
        KEY_BY_AND_JOIN,
        JOIN_AND_KEY_BY,
        KEY_BY_AND_WINDOW,
        TWO_KEY_BYS_AND_WINDOW,
        WINDOW_BETWEEN_KEY_BYS,
        ALARMS,
        ALARMS_AND_KEY_BY,
        KEY_BY_AND_ALARMS,
        ALARMS_BETWEEN_KEY_BYS,
        ALARMS_AND_WINDOW,
        KEY_BY_AND_EARLY_WINDOW;

        boolean hasWindow() {
            return name().contains("WINDOW");
        }
    }

    private static final class Staged extends StagedPrices {
        Staged(Shape shape) {
            Pipeline pipeline = new Pipeline();
            Flow<String, String> events = pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                    .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late")));
            KeyedFlow<String, String> merged = merged(events);
            Flow<String, String> before = switch (shape) {
                case KEY_BY -> inOrder("first", merged);
                case KEY_BY_AND_SERVICE -> asking(merged);
                case TWO_KEY_BYS -> inOrder("second", merged(inOrder("first", merged)));
                case KEY_BY_AND_JOIN -> joined(pipeline, merged);
                case JOIN_AND_KEY_BY -> inOrder("second", merged(joined(pipeline, merged)));
                case KEY_BY_AND_WINDOW -> counted(merged);
                case TWO_KEY_BYS_AND_WINDOW -> counted(merged(inOrder("first", merged)));
                case WINDOW_BETWEEN_KEY_BYS ->
                    counted(merged)
                            .keyBy(_ -> "all", Codecs.STRING, Codecs.STRING)
                            .process("passed", (_, value, _, out) -> out.accept(value));
                case ALARMS -> withAlarms(events.byKey(Codecs.STRING));
                case ALARMS_AND_KEY_BY -> inOrder("second", merged(withAlarms(events.byKey(Codecs.STRING))));
                case KEY_BY_AND_ALARMS -> withAlarms(merged);
                case ALARMS_BETWEEN_KEY_BYS -> inOrder("second", merged(withAlarms(merged)));
                case ALARMS_AND_WINDOW -> countedButForAlarms(merged(withAlarms(events.byKey(Codecs.STRING))));
                case KEY_BY_AND_EARLY_WINDOW -> countedEarly(merged);
            };
            before.join(PRICES, _ -> "key", (value, row) -> priceOf(row) * ROUND + Long.parseLong(value) % ROUND)
                    .filter(result -> result % ROUND != 0)
                    .to(COUNTS);
            super(pipeline.job());
        }
    }

    private static KeyedFlow<String, String> merged(Flow<String, String> flow) {
        return flow.keyBy(value -> "" + Long.parseLong(value) / PARTITIONS % KEYS, Codecs.STRING, Codecs.STRING);
    }

    /** Drops an event that is late, or that an earlier one of its partition and key has passed. */
    private static Flow<String, String> inOrder(String name, KeyedFlow<String, String> flow) {
        List<ValueSpec<Long>> last = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new ValueSpec<>(name + partition, Codecs.LONG))
                .toList();
        return flow.<String>process(name, (_, value, context, out) -> {
                    long number = Long.parseLong(value);
                    ValueSpec<Long> own = last.get((int) (number % PARTITIONS));
                    if (value.equals(NO_NUMBER)) {
                        out.accept(value);
                    } else if (number > context.state(own).orElse(0L)
                            && !context.timers().isLate(context.timestampMillis())) {
                        context.state(own).set(number);
                        out.accept(value);
                    }
                })
                .inStage(stage -> stage.keeping(last.toArray(ValueSpec[]::new)));
    }

    private static Flow<String, String> asking(KeyedFlow<String, String> flow) {
        Service<String, String> echo =
                Service.<String, String>of("echo", request -> request).withTimeout(Duration.ofMillis(100));
        return flow.process("asking", (_, value, context, out) -> {
            try {
                out.accept(context.call(echo, value));
            } catch (ServiceException _) {
                out.accept(value);
            }
        });
    }

    private static Flow<String, String> joined(Pipeline pipeline, KeyedFlow<String, String> flow) {
        return flow.join(
                "joined", pipeline.table(Job.reading("plans", Codecs.STRING, Codecs.STRING)), (event, _) -> event);
    }

    private static Flow<String, String> counted(KeyedFlow<String, String> flow) {
        return flow.window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
                .aggregate("window", Aggregate.count())
                .map(window -> "" + window.value());
    }

    private static Flow<String, String> countedButForAlarms(KeyedFlow<String, String> flow) {
        return flow.window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
                .aggregate("window", Aggregate.<String>sum(value -> value.equals(NO_NUMBER) ? 0 : 1))
                .map(window -> "" + window.value());
    }

    private static Flow<String, String> countedEarly(KeyedFlow<String, String> flow) {
        return flow.window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
                .withUpdates()
                .earlyEvery(Duration.ofMillis(20))
                .aggregate("window", Aggregate.count())
                .map(update -> update.kind() == WindowUpdate.Kind.EARLY ? NO_NUMBER : "" + update.value());
    }

    private static Flow<String, String> withAlarms(KeyedFlow<String, String> flow) {
        return flow.process("alarms", new Alarms());
    }

    /** Every fifth event sets an alarm that is due at once, and each of the others one that falls due up to four seconds later. */
    private record Alarms() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            long delayMillis = Long.parseLong(value) % 5 * 950;
            context.timers().set(Timer.inProcessingTime(context.timers().nowMillis() + delayMillis));
            out.accept(value);
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept(NO_NUMBER);
        }
    }

    static Stream<Arguments> runs() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 1))
                .boxed()
                .flatMap(seed -> Stream.of(Shape.values())
                        .map(shape -> Arguments.of(shape, seed * SEEDS_PER_RUN + shape.ordinal())));
    }

    @ParameterizedTest
    @MethodSource("runs")
    void throughPausesKillsMovesAndSavepointsEveryResultHasThePriceOfItsRound(Shape shape, int seed) {
        Random random = new Random(seed);
        Staged job = new Staged(shape);
        job.cluster.kafka().grow(StagedCounts.INPUT, PARTITIONS);
        job.startOneWorker();
        List<Long> ofEvents = new ArrayList<>();
        TreeMap<Long, long[]> openWindows = new TreeMap<>();
        List<Long> ofWindows = new ArrayList<>();
        Runnable mend = () -> {};

        for (int round = 2; round <= ROUNDS; round++) {
            job.produce(StagedJoin.ROWS, round, 0);
            job.world.timeline().runFor(100 * MILLIS);
            long window = job.world.timeline().wallMillis() / WINDOW_MILLIS;
            for (long[] counts : openWindows.headMap(window).values()) {
                for (long count : counts) {
                    ofWindows.add(round * ROUND + count);
                }
            }
            openWindows.headMap(window).clear();
            for (int i = 0; i < 2 * KEYS * PARTITIONS; i++) {
                long number = ofEvents.size() + 1;
                job.send(keyIn(job, (int) (number % PARTITIONS)), "" + number);
                ofEvents.add(round * ROUND + number);
                openWindows.computeIfAbsent(window, _ -> new long[KEYS])[(int) (number / PARTITIONS % KEYS)]++;
            }
            job.world.timeline().runFor(900 * MILLIS);
            if (round % 16 == 4 && round < ROUNDS - 10) {
                mend = strike(job, victimsIn(job, random), random);
            } else if (round % 16 == 11) {
                mend.run();
                mend = () -> {};
            }
            if (random.nextInt(6) == 0) {
                job.cluster.ensureWorkers(3);
                job.operator.client().command(new Command.Rescale(1 + random.nextInt(3)), _ -> {});
            } else if (random.nextInt(10) == 0) {
                job.operator.client().save("", _ -> {});
            }
        }
        job.pass(30);

        List<Long> missing = new ArrayList<>(shape.hasWindow() ? ofWindows : ofEvents);
        List<Long> wrong = new ArrayList<>();
        for (Long result : job.counts()) {
            if (!missing.remove(result)) {
                wrong.add(result);
            }
        }
        assertThat(wrong).as("wrong results, in place of %s", missing).isEmpty();
        assertThat(missing)
                .as("missing results, with the problems %s", job.problems())
                .isEmpty();
    }

    private static String keyIn(Staged job, int partition) {
        return IntStream.range(0, 99)
                .mapToObj(i -> "k" + i)
                .filter(key -> job.scenario.partitionOf(key, PARTITIONS) == partition)
                .findFirst()
                .orElseThrow();
    }

    private static List<Machine> victimsIn(Staged job, Random random) {
        List<Machine> alive =
                job.cluster.workers().stream().filter(Machine::alive).toList();
        return switch (random.nextInt(4)) {
            case 0 -> job.cluster.machines().stream().filter(Machine::alive).toList();
            case 1 -> alive;
            default -> List.of(alive.get(random.nextInt(alive.size())));
        };
    }

    private static Runnable strike(Staged job, List<Machine> victims, Random random) {
        if (random.nextBoolean()) {
            List<Runnable> wakes =
                    victims.stream().map(victim -> victim.loop().pause()).toList();
            return () -> wakes.forEach(Runnable::run);
        }
        victims.forEach(Machine::kill);
        return () -> victims.stream().filter(victim -> !victim.alive()).forEach(job.cluster::boot);
    }
}
