package dev.tidewater.engine.controller.tables;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.TableLoad;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the leader of a running job needs to know of its preload files. */
public final class Preloads {
    private Preloads() {}

    /** The ranges of a stage that are not known to have committed all of their files. */
    public static Stream<EpochState> readersOf(int stage, ControlState state, HeartbeatTracker heartbeats) {
        JobTopology topology = state.layout();
        return topology.partitionsOf(stage)
                .filter(partition -> topology.preloadOf(partition).isPresent())
                .boxed()
                .flatMap(partition -> state.currentIn(Range.whole(partition)))
                .filter(epochState -> heartbeats
                        .statusOf(epochState)
                        .filter(status -> status.phase() != RangeStatus.Phase.WAITING && status.offset() >= 0)
                        .isEmpty());
    }

    /** Each file as the only layer of a checkpoint, which is how the collector and the audit know what the store must have. */
    public static List<Checkpoint> asRoots(JobTopology topology) {
        List<Checkpoint> roots = new ArrayList<>();
        for (int partition : topology.ids().all().toArray()) {
            Range range = Range.whole(partition);
            topology.preloadOf(partition)
                    .flatMap(TableLoad.Preload::file)
                    .ifPresent(file -> roots.add(Checkpoint.empty(new Epoch(0), range, 0)
                            .withLineage(List.of(new SstView(file, file.slice())), List.of())));
        }
        return roots;
    }

    /** Makes garbage of a table's files once no checkpoint that a range could go back to lies within them. */
    public static void releaseLoaded(LeaderContext context, List<Checkpoint> roots) {
        JobTopology topology = context.state().layout();
        Set<Integer> loading = roots.stream()
                .filter(root -> PreloadOffsets.contains(root.offset()))
                .map(root -> topology.stageOf(root.range().partition()))
                .collect(Collectors.toSet());
        for (int stage = 0; stage < topology.inputs().size(); stage++) {
            InputState input = topology.inputs().get(stage).state();
            if (!input.preloads().isEmpty() && !loading.contains(stage)) {
                context.decisions()
                        .decide(new ControlEvent.InputChanged(
                                stage, input.withTableLoad(input.tableLoad().map(TableLoad::withoutPreloads))));
            }
        }
    }
}
