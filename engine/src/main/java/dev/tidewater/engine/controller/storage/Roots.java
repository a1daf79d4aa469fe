package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The checkpoints that the job's ranges may yet be read from, as far as this leader knows.
 *
 * @param unheard the open epochs that no longer rest on their predecessors, and whose owners have not reported them to this leader
 */
public record Roots(List<Checkpoint> known, List<EpochState> unheard) {
    public static Roots of(ControlState state, HeartbeatTracker heartbeats) {
        List<Checkpoint> known = new ArrayList<>();
        for (Member member : state.members()) {
            heartbeats
                    .reportOf(member.term())
                    .ifPresent(report -> report.restatement().wholeCheckpoints().stream()
                            .filter(checkpoint -> state.isOpen(checkpoint.epoch()))
                            .forEach(known::add));
        }
        Set<Epoch> reported = known.stream().map(Checkpoint::epoch).collect(Collectors.toSet());
        List<EpochState> unheard = new ArrayList<>();
        for (EpochState epochState : state.epochStates()) {
            if (!epochState.isClosed() && epochState.adopted() && !reported.contains(epochState.epoch())) {
                unheard.add(epochState);
            }
            epochState.closing().filter(closing -> state.isBuiltOn(epochState)).ifPresent(known::add);
        }
        return new Roots(known, unheard);
    }

    public boolean areComplete() {
        return unheard.isEmpty();
    }

    public Optional<List<Checkpoint>> ifComplete() {
        return Optional.of(known).filter(_ -> areComplete());
    }
}
