package dev.tidewater.testkit.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A random tree of operators must give the same results and timestamps whether it is chained and combined, or has a stage for each
 * operator and a commit for each record. {@code -D chains=N} tries more trees.
 */
class RandomChainsTest {
    private static final ValueSpec<Long> RECENT = new ValueSpec<>("recent", Codecs.LONG);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("chains", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void chainingAndCombiningChangeNoResult(long seed) {
        List<Rig.Event> events = Rig.events(seed, 40, "left");
        Rig plain = new Rig(Disruption.NONE, pipeline -> new Tree(seed, false).describe(pipeline));
        Rig chained =
                new Rig(Disruption.values()[(int) (seed % 3)], pipeline -> new Tree(seed, true).describe(pipeline));

        plain.send(events);
        for (int from = 0; from < events.size(); from += 10) {
            List<Rig.Event> some = events.subList(from, from + 10);
            chained.harness.atOnce(() -> chained.send(some));
        }

        assertThat(sortedResultsOf(chained)).isNotEmpty().isEqualTo(sortedResultsOf(plain));
    }

    private static List<String> sortedResultsOf(Rig rig) {
        return rig.watermark(Rig.END_OF_TIME).results().stream().sorted().toList();
    }

    private static final class Tree {
        private final SplittableRandom random;
        private final boolean isChained;
        private boolean hasFunction;

        Tree(long seed, boolean isChained) {
            this.random = new SplittableRandom(seed);
            this.isChained = isChained;
        }

        void describe(Pipeline pipeline) {
            Flow<String, Long> numbers = pipeline.from(Rig.topic("left"))
                    .filter(value -> !value.equals("~"))
                    .map(value -> Long.parseLong(value.substring(1)));
            KeyedFlow<String, Long> root = random.nextBoolean()
                    ? numbers.byKey(Codecs.LONG)
                    : numbers.keyBy(number -> "n" + number % 2, Codecs.STRING, Codecs.LONG);
            List<Flow<String, Long>> flows = new ArrayList<>(List.of(operator("m", root)));
            for (int left = random.nextInt(1, 5); left > 0; left--) {
                Flow<String, Long> before =
                        random.nextBoolean() ? flows.getLast() : flows.get(random.nextInt(flows.size()));
                // The timers of one instant would fire in the order of these names, were it not for the chain.
                String name = (char) random.nextInt('a', 'z') + "-" + left;
                flows.add(operator(name, isChained ? before.chained(Codecs.LONG) : before.byKey(Codecs.LONG)));
            }
            for (int i = 0; i < flows.size(); i++) {
                publish("shown-" + i, flows.get(i));
            }
        }

        private Flow<String, Long> operator(String name, KeyedFlow<String, Long> records) {
            return switch (random.nextInt(hasFunction ? 6 : 8)) {
                case 0 -> sums(name, records, Windows.tumbling(millis(30)));
                case 1 -> sums(name, records, sliding());
                case 2 -> sums(name, records, Windows.session(millis(15)));
                case 3 -> records.inTimeOrder().reduce(name, (soFar, number) -> 31 * soFar + number);
                case 4 ->
                    records.window(sliding())
                            .aggregate(name, Aggregate.<Long, Long>of(Codecs.LONG, () -> 7L, Long::sum))
                            .map(window -> window.value() + window.startMillis());
                case 5 ->
                    records.window(sliding())
                            .withUpdates()
                            .reduce(name, Long::sum)
                            .map(update -> update.value() + update.revision());
                default -> function(name, records);
            };
        }

        private Flow<String, Long> function(String name, KeyedFlow<String, Long> records) {
            hasFunction = true;
            Ttl ttl = Ttl.inEventTime(millis(20));
            return records.inTimeOrder().process(name, new Echoes()).inStage(stage -> stage.expiring(RECENT, ttl));
        }

        private Flow<String, Long> sums(String name, KeyedFlow<String, Long> records, Windows windows) {
            return (random.nextInt(4) == 0 ? records.inTimeOrder() : records)
                    .window(windows)
                    .reduce(name, Long::sum)
                    .map(window -> window.value() + window.startMillis());
        }

        private Windows sliding() {
            Duration slide = millis(12);
            return Windows.sliding(slide.plus(millis((int) (2 * slide.toMillis()))), slide);
        }

        private Duration millis(int most) {
            return Duration.ofMillis(1 + random.nextInt(most));
        }

        private static void publish(String name, Flow<String, Long> flow) {
            flow.byKey(Codecs.LONG)
                    .process(
                            name,
                            (String _, Long number, Context context, Consumer<String> out) ->
                                    out.accept(name + " " + context.timestampMillis() + " " + number))
                    .to(Rig.OUT);
        }
    }

    /** Adds to each number the one before it, unless that has expired, and repeats it up to 2 ms later. */
    private static final class Echoes implements ProcessFunction<String, Long, Long> {
        @Override
        public void process(String key, Long number, Context context, Consumer<Long> out) {
            out.accept(number + context.state(RECENT).orElse(0L));
            context.state(RECENT).set(number);
            long dueMillis = context.timestampMillis() + 1 + Math.floorMod(number, 2);
            context.timers().set(Timer.inEventTime(dueMillis).tagged(number.toString()));
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<Long> out) {
            out.accept(Long.parseLong(timer.tag()) + context.state(RECENT).orElse(0L));
        }
    }
}
