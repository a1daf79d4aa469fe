package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a term's {@link OutputTopic}s up to date. The term processes nothing until it has heard about each once, since a
 * commit must hold only records that their topics take. It can go on without the floor of a partition, but sends nothing there.
 * An old floor is still true, so later
 * rounds only keep searches short and ahead of retention. Nor does it process while a topic is known not to be
 * {@linkplain dev.tidewater.engine.port.Log#guardOutput guarded} against late batches.
 */
public final class OutputWatch {
    /** Every worker asks about every partition, so wider topics are asked about in fewer rounds. */
    private static final int PARTITIONS_PER_ROUND = 128;

    /** An operator who has mended a topic should not have to wait for the next round. */
    private static final Duration UNGUARDED_INTERVAL = Duration.ofSeconds(2);

    private final Ports ports;
    private final Map<String, OutputTopic> topics = new LinkedHashMap<>();
    private final Map<String, Backoff> undescribed = new LinkedHashMap<>();

    private final Map<String, String> unguarded = new LinkedHashMap<>();
    private final Map<Partition, String> floorless = new LinkedHashMap<>();
    private final Set<String> askingForLimit = new HashSet<>();

    private final OwnReceipts receipts;
    private final OwnCopies copies = new OwnCopies();

    /** One that surveys nothing, and learns a topic's limit only when a batch is refused. */
    public OutputWatch(Ports ports) {
        this.ports = ports;
        this.receipts = new OwnReceipts(ports);
    }

    public static OutputWatch start(
            Ports ports, Collection<OutputTopic> written, Duration interval, Runnable onLearnt) {
        OutputWatch watch = new OutputWatch(ports);
        for (OutputTopic topic : written) {
            watch.topics.put(topic.name(), topic);
            watch.learnAbout(topic, interval, onLearnt);
        }
        return watch;
    }

    public OwnReceipts receipts() {
        return receipts;
    }

    OwnCopies copies() {
        return copies;
    }

    public boolean isReady() {
        return undescribed.isEmpty() && unguarded.isEmpty();
    }

    public Optional<Position> floorOf(Partition partition) {
        OutputTopic topic = topic(partition.topic());
        return Optional.of(topic.floorOf(partition.index())).filter(_ -> topic.hasFloor(partition.index()));
    }

    /** Asks for one partition's floor by itself, since an offline partition holds up the answer for its whole topic. */
    public void askForFloor(Partition partition, Runnable onLearnt) {
        learnFloor(topic(partition.topic()), partition, new Backoff(ports.loop()), onLearnt);
    }

    /** @param needsAFloor whether records wait for the end of a partition */
    public Stream<Problem> problems(Predicate<Partition> needsAFloor) {
        Stream<Problem> floors = floorless.entrySet().stream()
                .filter(each -> needsAFloor.test(each.getKey()))
                .limit(1)
                .map(each -> OutputProblem.OUTPUT_UNAVAILABLE.of(
                        each.getKey(),
                        "holds back results until Kafka describes " + each.getKey() + ": " + each.getValue()));
        Stream<Problem> topics = undescribed.entrySet().stream()
                .flatMap(topic -> topic.getValue().problem().stream()
                        .map(why -> OutputProblem.OUTPUT_UNAVAILABLE.of(
                                topic.getKey(),
                                "cannot process until Kafka describes output " + topic.getKey() + ": " + why)))
                .limit(1);
        Stream<Problem> guards = unguarded.entrySet().stream()
                .map(each ->
                        OutputProblem.OUTPUT_UNGUARDED.of(each.getKey(), "cannot process, since " + each.getValue()));
        return Stream.of(floors, topics, guards).flatMap(problems -> problems);
    }

    OutputTopic topic(String name) {
        return topics.computeIfAbsent(name, _ -> new OutputTopic(name, 0));
    }

    void refreshLimit(OutputTopic topic) {
        if (askingForLimit.add(topic.name())) {
            askForLimit(topic, _ -> askingForLimit.remove(topic.name()));
        }
    }

    /** Reads a topic's limit on old stamps, once it has seen to it that there is one. */
    void learnStampLimit(OutputTopic topic, Consumer<Result<Long>> then) {
        askForGuard(topic, guarded -> {
            switch (guarded) {
                case Result.Failed<Optional<String>> failed ->
                    then.accept(Result.failed(failed.fault(), failed.detail()));
                case Result.Ok<Optional<String>>(Optional<String> problem)
                when problem.isPresent() -> then.accept(Result.failed(Result.Fault.REFUSED, problem.get()));
                case Result.Ok<Optional<String>> _ ->
                    ports.log().findStampLimit(topic.name(), result -> {
                        if (result instanceof Result.Ok<Long>(Long millis)) {
                            topic.setStampLimitMillis(millis);
                        }
                        then.accept(result);
                    });
            }
        });
    }

    private void learnAbout(OutputTopic topic, Duration interval, Runnable onLearnt) {
        Backoff backoff = new Backoff(ports.loop());
        undescribed.put(topic.name(), backoff);
        backoff.<Integer>persist(
                then -> askForLimit(topic, then),
                _ -> backoff.<Optional<String>>persist(then -> guard(topic, then), _ -> {
                    guardLater(topic, interval, onLearnt);
                    undescribed.remove(topic.name());
                    onLearnt.run();
                    learnFloors(topic, backoff, onLearnt, () -> {
                        onLearnt.run();
                        refreshLater(topic, interval, 1);
                    });
                }));
    }

    /** A partition that is offline must not hold up a term that may never write to it. So in the end each is asked about alone. */
    private void learnFloors(OutputTopic topic, Backoff backoff, Runnable onLearnt, Runnable onHeard) {
        askForFloors(topic, result -> {
            if (!(result instanceof Result.Failed<List<Position>> failed)) {
                onHeard.run();
            } else if (backoff.problem().isEmpty()
                    || topic.isInternal()
                    || failed.fault() != Result.Fault.UNAVAILABLE) {
                backoff.retry(failed.detail(), () -> learnFloors(topic, backoff, onLearnt, onHeard));
            } else {
                for (int index = 0; index < topic.partitions(); index++) {
                    learnFloor(topic, new Partition(topic.name(), index), new Backoff(ports.loop()), onLearnt);
                }
                onHeard.run();
            }
        });
    }

    private void learnFloor(OutputTopic topic, Partition partition, Backoff backoff, Runnable onLearnt) {
        ports.log().estimateEnd(partition, result -> {
            switch (result) {
                case Result.Ok<Position>(Position end) -> {
                    if (!topic.hasFloor(partition.index())) {
                        topic.setFloor(partition.index(), end);
                    }
                    floorless.remove(partition);
                    onLearnt.run();
                }
                case Result.Failed<Position> failed -> {
                    floorless.put(partition, failed.detail());
                    backoff.retry(failed.detail(), () -> learnFloor(topic, partition, backoff, onLearnt));
                }
            }
        });
    }

    /** Somebody may change the topic's settings or the brokers', or create the topic again. */
    private void guardLater(OutputTopic topic, Duration interval, Runnable onLearnt) {
        boolean wasUnguarded = unguarded.containsKey(topic.name());
        ports.loop()
                .schedule(
                        wasUnguarded ? UNGUARDED_INTERVAL : interval,
                        () -> guard(topic, _ -> {
                            if (wasUnguarded) {
                                onLearnt.run();
                            }
                            guardLater(topic, interval, onLearnt);
                        }));
    }

    private void guard(OutputTopic topic, Consumer<Result<Optional<String>>> then) {
        askForGuard(topic, result -> {
            if (result instanceof Result.Ok<Optional<String>>(Optional<String> problem)) {
                problem.ifPresentOrElse(why -> unguarded.put(topic.name(), why), () -> unguarded.remove(topic.name()));
            }
            then.accept(result);
        });
    }

    private void askForGuard(OutputTopic topic, Consumer<Result<Optional<String>>> then) {
        ports.log().guardOutput(topic.name(), !topic.isAlsoInput(), then);
    }

    private void refreshLater(OutputTopic topic, Duration interval, long round) {
        ports.loop().schedule(interval, () -> {
            refreshLimit(topic);
            if (round % Math.ceilDiv(topic.partitions(), PARTITIONS_PER_ROUND) == 0) {
                askForFloors(topic, _ -> {});
            }
            refreshLater(topic, interval, round + 1);
        });
    }

    private void askForLimit(OutputTopic topic, Consumer<Result<Integer>> then) {
        ports.log().maxMessageBytes(topic.name(), result -> {
            if (result instanceof Result.Ok<Integer>(Integer bytes)) {
                topic.setMaxMessageBytes(bytes);
            }
            then.accept(result);
        });
    }

    /** Even a deposed leader's end will do, since it can only be too low. */
    private void askForFloors(OutputTopic topic, Consumer<Result<List<Position>>> then) {
        List<Position> before =
                IntStream.range(0, topic.partitions()).mapToObj(topic::floorOf).toList();
        ports.log().estimateEnds(topic.name(), topic.partitions(), result -> {
            if (result instanceof Result.Ok<List<Position>>(List<Position> ends)) {
                for (int index = 0; index < ends.size(); index++) {
                    // An acknowledgement that came meanwhile is the later news.
                    if (topic.floorOf(index).equals(before.get(index))) {
                        topic.setFloor(index, ends.get(index));
                    }
                }
            }
            then.accept(result);
        });
    }
}
