package dev.tidewater.engine.control;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Layout;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A job's first decision: its topics' sizes, and the offsets that it starts from. */
final class Creation {
    private static final Logger LOG = LoggerFactory.getLogger(Creation.class);

    private Creation() {}

    static void ensure(Council council, Runnable then) {
        if (council.state().isCreated()) {
            then.run();
            return;
        }
        Log log = council.ports().log();
        String input = council.job().inputTopic();
        List<String> topics = Stream.concat(Stream.of(input), council.job().outputTopics().stream())
                .toList();
        Creation.<Integer>askEach(
                council,
                topics.size(),
                (i, answer) -> log.countPartitions(topics.get(i), answer),
                counts -> Creation.<Log.Extent>askEach(
                        council,
                        counts.getFirst(),
                        (i, answer) -> log.extent(new Partition(input, i), answer),
                        extents -> {
                            create(council, topics, counts, extents);
                            then.run();
                        }));
    }

    private static void create(Council council, List<String> topics, List<Integer> counts, List<Log.Extent> extents) {
        String instance = "%s-%016x"
                .formatted(
                        council.topics().job().replaceAll("[^A-Za-z0-9-]", "-"),
                        council.ports().random().nextLong());
        List<Layout.Topic> outputs = IntStream.range(1, topics.size())
                .mapToObj(i -> new Layout.Topic(topics.get(i), counts.get(i)))
                .toList();
        LOG.info("Creating {} on {} partitions of {}", instance, extents.size(), topics.getFirst());
        council.decisions()
                .decide(new ControlEvent.Created(
                        new Layout(instance, extents.size(), outputs),
                        extents.stream().map(Log.Extent::start).toList()));
    }

    private static <T> void askEach(
            Council council, int count, BiConsumer<Integer, Consumer<Result<T>>> question, Consumer<List<T>> then) {
        TreeMap<Integer, T> answers = new TreeMap<>();
        IntStream.range(0, count)
                .forEach(i -> new Backoff(council.ports().loop())
                        .<T>persist(answer -> question.accept(i, answer), answer -> {
                            answers.put(i, answer);
                            if (answers.size() == count) {
                                then.accept(List.copyOf(answers.values()));
                            }
                        }));
    }
}
