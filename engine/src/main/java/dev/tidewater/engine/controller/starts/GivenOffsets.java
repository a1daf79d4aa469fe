package dev.tidewater.engine.controller.starts;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The offsets that a file or a consumer group has for one topic. Every partition has one at least, and the topic has them all. */
public record GivenOffsets(String source, List<StartAt.Offset> offsets) {
    /**
     * Goes on only if they fit the topic.
     *
     * @param extents of its partitions
     */
    public static void lookUp(
            Ports ports,
            StartAt.Offsets start,
            String topic,
            List<Log.Extent> extents,
            Consumer<String> onRefused,
            Consumer<GivenOffsets> then) {
        ports.tasks().submit(Tasks.Kind.UPKEEP, () -> start.lookUp().offsetsOf(topic), result -> {
            switch (result) {
                case Result.Failed<List<StartAt.Offset>> failed -> onRefused.accept(failed.detail());
                case Result.Ok<List<StartAt.Offset>>(List<StartAt.Offset> offsets) -> {
                    GivenOffsets given = new GivenOffsets(start.source(), offsets);
                    given.obstacleIn(topic, extents).ifPresentOrElse(onRefused, () -> then.accept(given));
                }
            }
        });
    }

    /** In the order of the partitions. Empty if one has several. */
    Optional<List<Long>> oneEach() {
        List<StartAt.Offset> sorted = offsets.stream()
                .sorted(Comparator.comparingInt(StartAt.Offset::partition))
                .toList();
        return sorted.size() == sorted.getLast().partition() + 1
                ? Optional.of(sorted.stream().map(StartAt.Offset::offset).toList())
                : Optional.empty();
    }

    public List<StartAt.Offset> in(int partition) {
        return offsets.stream()
                .filter(offset -> offset.partition() == partition)
                .toList();
    }

    private Optional<String> obstacleIn(String topic, List<Log.Extent> extents) {
        for (StartAt.Offset given : offsets) {
            if (given.partition() >= extents.size()) {
                return Optional.of(
                        "%s has an offset for %s-%d, but that topic has %d partitions. Check that it is of this Kafka"
                                .formatted(source, topic, given.partition(), extents.size()));
            }
            Log.Extent extent = extents.get(given.partition());
            if (given.offset() < extent.start() || given.offset() > extent.end()) {
                return Optional.of("%s has the offset %d for %s-%d, which runs from %d to %d. %s"
                        .formatted(
                                source,
                                given.offset(),
                                topic,
                                given.partition(),
                                extent.start(),
                                extent.end(),
                                given.offset() < extent.start()
                                        ? "The records before that are gone. To do without them, give a file with offsets that the topic has"
                                        : "Check that it is of this Kafka"));
            }
        }
        List<Integer> missing = IntStream.range(0, extents.size())
                .filter(partition -> in(partition).isEmpty())
                .boxed()
                .toList();
        return missing.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "%s has no offset for the partitions %s of topic %s. Give a file with an offset for each, or another --start for that topic"
                                .formatted(source, missing, topic));
    }
}
