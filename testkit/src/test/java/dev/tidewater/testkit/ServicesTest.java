package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The test kit cannot park a call, so here every call that waits is unwound and run again. */
class ServicesTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    private final List<String> requests = new ArrayList<>();
    private final Map<String, String> known = new HashMap<>();
    private final Service<String, String> service = Service.of("echo", request -> {
        requests.add(request);
        return "answer to " + request;
    });

    @Test
    void aFunctionThatCachesAnswersGetsTheRightOneForEachRequest() {
        Map<String, String> cache = new HashMap<>();

        List<String> results = run(List.of("a b c"), (key, words, context) -> {
            for (String word : words.split(" ", -1)) {
                context.emit(OUT, key, cache.computeIfAbsent(word, _ -> context.call(service, word)));
            }
        });

        assertThat(results).containsExactly("answer to a", "answer to b", "answer to c");
        assertThat(requests).containsExactly("a", "b", "c");
    }

    @Test
    void aCallThatIsRunAgainIsNotGivenTheAnswerThatItChanged() {
        Service<String, List<String>> queue = Service.of("queue", _ -> new ArrayList<>(List.of("a", "b", "c")));

        List<String> results = run(List.of("x"), (key, word, context) -> {
            String first = context.call(queue, word).removeFirst();
            context.emit(OUT, key, context.call(service, first));
        });

        assertThat(results).containsExactly("answer to a");
        assertThat(requests).containsExactly("a");
    }

    @Test
    void aRequestThatWasChangedAfterwardsIsNotTakenForTheOneThatWasAnswered() {
        Service<List<String>, String> joining = Service.of("joining", words -> String.join("+", words));
        List<String> reused = new ArrayList<>();

        List<String> results = run(List.of("a b"), (key, words, context) -> {
            for (String word : words.split(" ", -1)) {
                reused.clear();
                reused.add(word);
                context.emit(OUT, key, known.computeIfAbsent(word, _ -> context.call(joining, reused)));
            }
        });

        assertThat(results).containsExactly("a", "b");
    }

    @Test
    void servicesThatShareANameDoNotShareAnswers() {
        List<Service<String, String>> both = Stream.of("price", "stock")
                .map(what -> Service.<String, String>of("shop", item -> what + " of " + item))
                .toList();

        List<String> results = run(List.of("tea"), (key, item, context) -> {
            context.emit(OUT, key, known.computeIfAbsent(item, _ -> context.call(both.get(0), item)));
            context.emit(OUT, key, context.call(both.get(1), item));
        });

        assertThat(results).containsExactly("price of tea", "stock of tea");
    }

    @Test
    void aRequestThatDiffersEachTimeFailsItsCall() {
        assertThatThrownBy(() -> run(List.of("x"), (_, _, context) -> context.call(service, "no. " + requests.size())))
                .hasMessageContaining("another request to service 'echo' each time");
    }

    @Test
    void whatACallDoesAfterSwallowingTheErrorThatUnwindsItHasNoEffect() {
        List<String> results = run(List.of("x", "y"), (key, word, context) -> {
            try {
                long count = context.state(COUNT).orElse(0L) + 1;
                context.state(COUNT).set(count);
                context.emit(OUT, key, count + ": " + context.call(service, word));
            } catch (Throwable swallowed) {
                context.state(COUNT).set(-100L);
                context.emit(OUT, key, "swallowed");
                context.call(service, "from the catch block");
            }
        });

        assertThat(results).containsExactly("1: answer to x", "2: answer to y");
        assertThat(requests).containsExactly("x", "y");
    }

    /** A range knows only its first few timers, so it can lose the proof that a call was free to ask. */
    @Test
    void noRequestIsRepeatedWhenOtherKeysTimersCrowdIn() {
        JobHarness harness = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                .onTimer((key, timer, context) -> context.call(service, key + " timer " + timer.tag()))
                .process((key, timers, context) -> {
                    for (int step = 0; step < (timers > 0 ? 1 : 20); step++) {
                        context.call(service, key + " step " + step);
                    }
                    for (int i = 0; i < timers; i++) {
                        context.timers().set(Timer.inProcessingTime(0).tagged("t" + i));
                    }
                }));
        Input<String, Long> input = harness.input("in", Codecs.STRING, Codecs.LONG);

        harness.atOnce(() -> IntStream.range(0, 300).forEach(i -> input.send("key " + i, i == 0 ? 100L : 0L)));

        assertThat(requests).doesNotHaveDuplicates().hasSize(1 + 100 + 299 * 20);
    }

    private static List<String> run(List<String> events, KeyedFunction<String, String> function) {
        JobHarness harness = JobHarness.start(() ->
                Job.reading("in", Codecs.STRING, Codecs.STRING).writing(OUT).process(function));
        events.forEach(
                event -> harness.input("in", Codecs.STRING, Codecs.STRING).send("key", event));
        return harness.take(OUT).stream().map(Map.Entry::getValue).toList();
    }
}
