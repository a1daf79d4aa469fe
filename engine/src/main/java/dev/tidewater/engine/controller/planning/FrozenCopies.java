package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.placement.Holding;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Who has the bytes of a range that is moving, or has just moved. */
final class FrozenCopies {
    private final ControlState state;
    private final HeartbeatTracker heartbeats;

    FrozenCopies(ControlState state, HeartbeatTracker heartbeats) {
        this.state = state;
        this.heartbeats = heartbeats;
    }

    /**
     * The oldest comes first, since later ones are only partial. Once the range has landed, its owner's comes before those of other active
     * workers, so that nothing goes back for no gain.
     */
    List<Holding.Copy> of(EpochState current) {
        Slice slice = current.range().slice();
        Stream<EpochState> copies = state.overlapping(current.range()).filter(earlier -> !earlier.isCurrent());
        if (heartbeats.hasLanded(current)) {
            copies = Stream.concat(Stream.of(current), copies).sorted(Comparator.comparing(this::isOnActiveWorker));
        }
        return copies.filter(earlier -> heartbeats.isAlive(earlier.owner()))
                .map(earlier -> new Holding.Copy(earlier.range().slice().intersect(slice), earlier.owner()))
                .toList();
    }

    /** The workers in two tiers. Those with under half as many keys on their disks as the mean are in the second. */
    List<List<Term>> emptiestLast(List<Term> workers) {
        Map<Term, Long> hashes = new HashMap<>();
        for (Term worker : workers) {
            hashes.put(
                    worker,
                    state.epochStatesOf(worker)
                            .filter(this::isWhole)
                            .mapToLong(epochState -> epochState.range().slice().width())
                            .sum());
        }
        double mean =
                hashes.values().stream().mapToLong(Long::longValue).average().orElse(0);
        Predicate<Term> isEmpty = worker -> hashes.getOrDefault(worker, 0L) < mean / 2;
        return List.of(
                workers.stream().filter(isEmpty.negate()).toList(),
                workers.stream().filter(isEmpty).toList());
    }

    private boolean isOnActiveWorker(EpochState epochState) {
        return state.findMember(epochState.owner())
                .filter(member -> member.role() == JobStatus.Role.ACTIVE)
                .isPresent();
    }

    private boolean isWhole(EpochState epochState) {
        return (!epochState.isCurrent() || heartbeats.hasLanded(epochState))
                && state.overlapping(epochState.range())
                        .findFirst()
                        .orElseThrow()
                        .epoch()
                        .equals(epochState.epoch());
    }
}
