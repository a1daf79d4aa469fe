package dev.tidewater.node.importing;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.OffsetsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Where a job that starts from an import is to begin reading. Methods throw {@link ProblemException} if they cannot tell. */
public interface StartPositions {
    Savepoint.Input inputOf(StageLayout stage);

    /** The parts that cover one of the stage's partitions, without their state. */
    List<Checkpoint> partsOf(StageLayout stage, int partition);

    /** What the command's options said, on which all shards must agree. */
    default Optional<AtOffsets> given() {
        return Optional.empty();
    }

    /** Whether a stage goes on from where an exported job had come to. */
    default boolean goesOn(Stage<?, ?> stage) {
        return false;
    }

    /** See {@link Savepoint#timeless}. */
    default List<Savepoint.Timeless> timeless() {
        return List.of();
    }

    /** The same, now that it is known for which tables the source has brought rows. */
    default StartPositions knowing(Predicate<Stage<?, ?>> bringsRowsOf, Job job) {
        return this;
    }

    /**
     * One offset for each partition. Internal topics need none, since they are the new job's own.
     *
     * @param offsets by topic, then by partition
     * @param topicIds those that are known
     * @param watermark of every stage that has event time
     * @param earliest whether they are only where the partitions began just now, on which shards need not agree
     * @param tableStarts where the offsets are the topics' ends: by stage, the starts of the tables, which need all their rows
     */
    record AtOffsets(
            Map<String, Map<Integer, Long>> offsets,
            Map<String, TopicId> topicIds,
            long watermark,
            boolean earliest,
            Map<String, Map<Integer, Long>> tableStarts)
            implements StartPositions {

        public AtOffsets(Map<String, Map<Integer, Long>> offsets, Map<String, TopicId> topicIds, long watermark) {
            this(offsets, topicIds, watermark, false, Map.of());
        }

        /** A plain join takes no harm from a row that it has already. Any other reader would act on the same change twice. */
        @Override
        public AtOffsets knowing(Predicate<Stage<?, ?>> bringsRowsOf, Job job) {
            Map<String, Map<Integer, Long>> unread = new TreeMap<>(tableStarts);
            job.stages().stream()
                    .filter(stage -> !stage.needsOnlyLatestRows() && bringsRowsOf.test(stage))
                    .forEach(stage -> unread.remove(stage.name()));
            return new AtOffsets(offsets, topicIds, watermark, earliest, unread);
        }

        /** @see OffsetsFile */
        public static Map<String, Map<Integer, Long>> read(Path file) {
            Map<String, Map<Integer, Long>> offsets = new TreeMap<>();
            try {
                OffsetsFile.read(file)
                        .forEach((topic, own) -> offsets.put(
                                topic,
                                own.stream()
                                        .collect(Collectors.toMap(
                                                StartAt.Offset::partition, StartAt.Offset::offset, (_, _) -> {
                                                    throw new ProblemException(
                                                            file + " has several offsets for a partition of " + topic
                                                                    + "; an import takes one");
                                                }))));
            } catch (IOException e) {
                throw new ProblemException(String.valueOf(e.getMessage()), e);
            }
            return offsets;
        }

        /** Throws unless exactly the partitions of a stage's input have offsets. */
        public void requireCovers(Stage<?, ?> stage, int partitions) {
            Set<Integer> given = offsets.getOrDefault(stage.input(), Map.of()).keySet();
            if (!stage.isInternal()
                    && !given.equals(IntStream.range(0, partitions).boxed().collect(Collectors.toSet()))) {
                throw new ProblemException(
                        "topic %s is to have %d partitions, but there are offsets for the partitions %s"
                                .formatted(stage.input(), partitions, given));
            }
        }

        @Override
        public Optional<AtOffsets> given() {
            return Optional.of(this);
        }

        @Override
        public Savepoint.Input inputOf(StageLayout layout) {
            Stage<?, ?> stage = layout.stage();
            requireCovers(stage, layout.partitions());
            if (stage.isStreamAndTable() && tableStarts.containsKey(stage.name())) {
                throw new ProblemException(
                        "topic " + stage.input()
                                + " is a stream, and also makes a table with asTable(), so --start latest would leave that table empty."
                                + " Give --start a file of offsets, with this topic at its earliest if the table needs all its records");
            }
            Optional<TopicId> id =
                    stage.isInternal() ? Optional.empty() : Optional.ofNullable(topicIds.get(stage.input()));
            return new Savepoint.Input(stage.name(), stage.input(), stage.isInternal(), layout.partitions(), id);
        }

        @Override
        public List<Checkpoint> partsOf(StageLayout layout, int partition) {
            Stage<?, ?> stage = layout.stage();
            long offset = stage.isInternal()
                    ? 0
                    : tableStarts
                            .getOrDefault(stage.name(), offsets.getOrDefault(stage.input(), Map.of()))
                            .getOrDefault(partition, 0L);
            Checkpoint empty = Checkpoint.empty(new Epoch(0), Range.whole(layout.idOf(partition)), offset);
            return List.of(layout.hasEventTime() ? empty.advancedTo(offset, watermark) : empty);
        }
    }
}
