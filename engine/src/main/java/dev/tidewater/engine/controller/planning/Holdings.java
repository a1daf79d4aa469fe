package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.placement.Holding;
import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.RangeStatus;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The current ranges with their load and size: as reported, or else as last known or as inherited. */
final class Holdings {
    private final ControlState state;
    private final HeartbeatTracker roster;
    private final Copies copies;
    private final Map<Epoch, Holding> known = new HashMap<>();

    Holdings(ControlState state, HeartbeatTracker roster) {
        this.state = state;
        this.roster = roster;
        this.copies = new Copies(state, roster);
    }

    List<Holding> current() {
        known.keySet().removeIf(epoch -> !state.isCurrent(epoch));
        return state.tenures().stream()
                .filter(EpochState::isCurrent)
                .map(this::holdingOf)
                .sorted(Comparator.comparing(Holding::range))
                .toList();
    }

    /** Whether it is so already, and needs no new epoch. */
    boolean has(Placement placement) {
        return state.overlapping(placement.range())
                .anyMatch(tenure -> tenure.isCurrent()
                        && tenure.range().equals(placement.range())
                        && tenure.owner().equals(placement.owner()));
    }

    /** About how much of a current epoch's state lies in a slice. */
    long bytesOf(EpochState tenure, Slice slice) {
        Slice whole = tenure.range().slice();
        return (long)
                ((double) holdingOf(tenure).bytes() * whole.intersect(slice).width() / whole.width());
    }

    /** Of all keys. Unlike bytes, which rise and fall with snapshots and merges, this can be held against the minimum. */
    double shareMovedBy(List<ControlEvent.Move> moves) {
        long hashes = moves.stream()
                .flatMap(move -> state.overlapping(move.range())
                        .filter(tenure -> tenure.isCurrent() && !tenure.owner().equals(move.owner()))
                        .map(tenure ->
                                tenure.range().slice().intersect(move.range().slice())))
                .mapToLong(Slice::width)
                .sum();
        return (double) hashes / Keys.HASH_LIMIT / state.layout().inputPartitions();
    }

    /** Estimates a new epoch from those that it is about to succeed, and returns the bytes that change worker. */
    long expect(ControlEvent.Move move) {
        Slice slice = move.range().slice();
        long[] load = new long[LoadBuckets.COUNT];
        long bytes = 0;
        long movedBytes = 0;
        for (EpochState tenure : state.currentIn(move.range()).toList()) {
            Holding earlier = holdingOf(tenure);
            Slice from = earlier.range().slice();
            long share = bytesOf(tenure, slice);
            bytes += share;
            movedBytes += tenure.owner().equals(move.owner()) ? 0 : share;
            for (int bucket = 0; bucket < earlier.load().size(); bucket++) {
                int middle = from.from() + (int) ((2L * bucket + 1) * from.width() / (2 * LoadBuckets.COUNT));
                if (slice.contains(middle)) {
                    load[LoadBuckets.of(slice, middle)] += earlier.load().get(bucket);
                }
            }
        }
        boolean measured = Arrays.stream(load).anyMatch(rate -> rate > 0);
        known.put(
                move.epoch(),
                new Holding(
                        move.range(),
                        Optional.empty(),
                        measured ? Arrays.stream(load).boxed().toList() : List.of(),
                        bytes));
        return movedBytes;
    }

    private Holding holdingOf(EpochState tenure) {
        Optional<Term> owner = Optional.of(tenure.owner()).filter(roster::isAlive);
        Optional<RangeStatus> reported =
                roster.lastKnownStatusOf(tenure).filter(status -> status.load().size() == LoadBuckets.COUNT);
        if (reported.isPresent()) {
            known.put(
                    tenure.epoch(),
                    new Holding(
                            tenure.range(),
                            owner,
                            reported.get().load(),
                            reported.get().bytes()));
        }
        Holding last = known.get(tenure.epoch());
        if (last != null) {
            return new Holding(tenure.range(), owner, last.load(), last.bytes(), copies.of(tenure));
        }
        return new Holding(tenure.range(), owner, List.of(), tenure.closingBytes(), copies.of(tenure));
    }
}
