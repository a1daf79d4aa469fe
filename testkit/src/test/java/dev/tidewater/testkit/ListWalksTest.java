package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Ttl;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A walk over a list that shrinks and grows on the way. Each test runs without a time to live, and with one. */
class ListWalksTest {
    private static final ListSpec<Long> TASKS = new ListSpec<>("tasks", Codecs.LONG);
    private static final Output<String, Long> SEEN = Output.appends("seen", Codecs.STRING, Codecs.LONG);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seesWhatIsAddedOnceTheListHasBeenEmptied(boolean expires) {
        assertThat(walk(expires, false, List.of(3L), list -> list.removeFirst(1)))
                .containsExactly(3L, 2L, 1L);
        assertThat(walk(expires, false, List.of(3L, 9L), ListState::clear)).containsExactly(3L, 2L, 1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seesWhatIsAddedInThePlaceOfTheLastElement(boolean expires) {
        assertThat(walk(expires, false, List.of(0L, 3L), list -> list.removeLast(1)))
                .containsExactly(0L, 3L, 2L, 1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotSeeWhatIsAddedIfItGoesBackwards(boolean expires) {
        assertThat(walk(expires, true, List.of(0L, 0L, 3L), list -> list.removeLast(2)))
                .containsExactly(3L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void alwaysGoesOnToTheNextElementThatIsLeftWhateverTheCallDoes(boolean expires, boolean descending) {
        JobHarness job = JobHarness.start(() -> {
            Stage.Builder<String, Long> stage = Job.reading("in", Codecs.STRING, Codecs.LONG);
            return (expires ? stage.expiring(TASKS, Ttl.inProcessingTime(Duration.ofDays(1))) : stage)
                    .process((_, seed, context) -> walkAtRandom(context.state(TASKS), descending, new Random(seed)));
        });

        // A failed comparison fails the call, and so the sending.
        LongStream.range(0, 300)
                .forEach(seed -> job.input("in", Codecs.STRING, Codecs.LONG).send("k" + seed % 20, seed));
    }

    /** Each element is higher than all that were added before it. */
    private static void walkAtRandom(ListState<Long> list, boolean descending, Random random) {
        TreeSet<Long> model = new TreeSet<>(list.get());
        long highest = model.isEmpty() ? 0 : model.last();
        Iterator<Long> walk = (descending ? list.scan().descending() : list.scan()).iterator();
        Long last = null;
        for (int step = 0; step < 40; step++) {
            switch (random.nextInt(10)) {
                case 0 -> {
                    list.removeFirst(1);
                    model.pollFirst();
                }
                case 1 -> {
                    list.removeLast(2);
                    model.pollLast();
                    model.pollLast();
                }
                case 2, 3, 4 -> {
                    Long next = descending
                            ? model.lower(last == null ? Long.MAX_VALUE : last)
                            : model.higher(last == null ? 0 : last);
                    if (next == null) {
                        assertThat(walk.hasNext()).isFalse();
                        return;
                    }
                    assertThat(walk.next()).isEqualTo(next);
                    last = next;
                }
                default -> {
                    list.add(++highest);
                    model.add(highest);
                }
            }
        }
    }

    /** Each element above 1 shrinks the list, and adds the number below it. */
    private static List<Long> walk(
            boolean expires, boolean descending, List<Long> start, Consumer<ListState<Long>> shrink) {
        JobHarness job = JobHarness.start(() -> {
            Stage.Builder<String, String> stage =
                    Job.reading("in", Codecs.STRING, Codecs.STRING).writing(SEEN);
            return (expires ? stage.expiring(TASKS, Ttl.inProcessingTime(Duration.ofDays(1))) : stage)
                    .process((key, _, context) -> {
                        ListState<Long> list = context.state(TASKS);
                        start.forEach(list::add);
                        for (long task : descending ? list.scan().descending() : list.scan()) {
                            context.emit(SEEN, key, task);
                            if (task > 1) {
                                shrink.accept(context.state(TASKS));
                                list.add(task - 1);
                            }
                        }
                    });
        });
        job.input("in", Codecs.STRING, Codecs.STRING).send("k", "");
        return job.take(SEEN).stream().map(Map.Entry::getValue).toList();
    }
}
