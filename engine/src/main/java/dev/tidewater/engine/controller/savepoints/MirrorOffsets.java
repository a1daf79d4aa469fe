package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.starts.GivenOffsets;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.savepoint.SavedPositions;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Where a savepoint's offsets in one stage's input lie in a mirror of that topic. */
record MirrorOffsets(GivenOffsets given) {
    /**
     * Finds those of each stage that has been given a start. Goes on only if every saved offset of such a stage has a translation.
     *
     * @param extents by partition id
     */
    static void findAll(
            LeaderContext context,
            Savepoint savepoint,
            InputStarts starts,
            JobTopology layout,
            List<Log.Extent> extents,
            Consumer<String> refuse,
            Consumer<Map<Integer, MirrorOffsets>> then) {
        new Search(context, savepoint, starts, layout, extents, refuse, then).from(0, Map.of());
    }

    long translate(int partition, long savedOffset) {
        return find(partition, savedOffset).orElseThrow();
    }

    private Optional<Long> find(int partition, long savedOffset) {
        return given.in(partition).stream()
                .filter(offset -> offset.saved().orElse(savedOffset) == savedOffset)
                .map(StartAt.Offset::offset)
                .findFirst();
    }

    private Optional<String> obstacleIn(SavedPositions saved, String topic) {
        for (int partition = 0; partition < saved.partitions(); partition++) {
            List<Long> offsets = saved.offsetsIn(partition);
            boolean namesNone = given.in(partition).stream()
                    .allMatch(offset -> offset.saved().isEmpty());
            if (namesNone && offsets.size() > 1) {
                return Optional.of(
                        "its keys in %s-%d are at the offsets %s, and %s has one translation for all. Give what 'tidewater savepoint translate' prints"
                                .formatted(topic, partition, offsets, given.source()));
            }
            for (long offset : offsets) {
                if (find(partition, offset).isEmpty()) {
                    return Optional.of(
                            "%s does not translate its offset %d in %s-%d. Give the file that was made for this savepoint"
                                    .formatted(given.source(), offset, topic, partition));
                }
            }
        }
        return Optional.empty();
    }

    private record Search(
            LeaderContext context,
            Savepoint savepoint,
            InputStarts starts,
            JobTopology layout,
            List<Log.Extent> extents,
            Consumer<String> refuse,
            Consumer<Map<Integer, MirrorOffsets>> then) {
        void from(int stage, Map<Integer, MirrorOffsets> found) {
            if (stage == layout.inputs().size()) {
                then.accept(found);
                return;
            }
            Optional<StartAt> start = startOf(context.job().stages().get(stage));
            Savepoint.Input saved = savepoint.inputs().get(stage);
            JobTopology.Input input = layout.inputs().get(stage);
            if (start.isEmpty()) {
                from(stage + 1, found);
            } else if (!(start.get() instanceof StartAt.Offsets offsets)
                    || StageStart.isSurelySameTopic(saved, input)) {
                refuse.accept("its state goes with its own offsets in topic " + saved.topic()
                        + ", and any other start would lose records or count them twice."
                        + " Leave out --start, or give it only for a mirror of that topic, with translated offsets");
            } else if (!saved.growths().isEmpty()) {
                refuse.accept(
                        "the job had followed topic " + saved.topic()
                                + " to more partitions, and such offsets cannot be taken to a mirror. Start from a savepoint of a job whose keys have been moved to those partitions");
            } else if (saved.partitions() != input.partitions()) {
                refuse.accept(
                        "it has read %d partitions of %s, but the mirror %s has %d. Start from a savepoint that has as many as the mirror"
                                .formatted(saved.partitions(), saved.topic(), input.topic(), input.partitions()));
            } else {
                GivenOffsets.lookUp(
                        context.ports(),
                        offsets,
                        input.topic(),
                        layout.partitionsOf(stage).mapToObj(extents::get).toList(),
                        refuse,
                        given -> {
                            Map<Integer, MirrorOffsets> more = new HashMap<>(found);
                            MirrorOffsets mirror = new MirrorOffsets(given);
                            more.put(stage, mirror);
                            mirror.obstacleIn(new SavedPositions(savepoint, stage), saved.topic())
                                    .ifPresentOrElse(refuse, () -> from(stage + 1, more));
                        });
            }
        }

        /** A table has saved offsets like any other input, so a start for all goes for it too. */
        private Optional<StartAt> startOf(Stage<?, ?> stage) {
            return stage.isInternal() ? Optional.empty() : starts.of(stage).or(starts::forStreams);
        }
    }
}
