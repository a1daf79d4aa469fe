package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.autoscale.Overloads;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LastRanges;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.placement.Holding;
import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The current ranges with their load and size: as reported, or else as last known or as inherited. */
final class Holdings {
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Loads loads;
    private final FrozenCopies copies;
    private final Map<Epoch, Long> knownBytes = new HashMap<>();

    Holdings(ControlState state, HeartbeatTracker heartbeats, Loads loads) {
        this.state = state;
        this.heartbeats = heartbeats;
        this.loads = loads;
        this.copies = new FrozenCopies(state, heartbeats);
    }

    /** With the load that they have had for minutes, so that a passing burst skews no plan. */
    List<Holding> current() {
        return current(loads.history()::lasting);
    }

    /**
     * As {@link #current}, but what these workers were gaining when they failed counts as theirs too, after any real copy. So the move
     * goes on, and they are not left short of their share. One that had nothing else has no claim.
     */
    List<Holding> forReturnOf(Set<Term> returned) {
        Map<Integer, List<Holding.Copy>> gaining = new HashMap<>();
        for (Term worker : new TreeSet<>(returned)) {
            List<LastRanges.Held> last =
                    state.lastRanges().of(state.member(worker).id());
            if (!last.stream().allMatch(LastRanges.Held::wasArriving)) {
                last.stream()
                        .filter(held -> held.wasArriving() && !held.wasHandedOver())
                        .map(LastRanges.Held::range)
                        .forEach(range -> gaining.computeIfAbsent(range.partition(), _ -> new ArrayList<>())
                                .add(new Holding.Copy(range.slice(), worker)));
            }
        }
        return current().stream()
                .map(holding -> holding.withCopiesAmong(
                        gaining.getOrDefault(holding.range().partition(), List.of())))
                .toList();
    }

    /** The ranges of single keys that need them no more. */
    Set<Range> cooledKeys() {
        return state.epochStates().stream()
                .filter(epochState -> epochState.isCurrent() && loads.hasCooled(epochState))
                .map(EpochState::range)
                .collect(Collectors.toSet());
    }

    /** With the load of the last seconds, for a plan that is made because of that. */
    List<Holding> withRecentLoad() {
        return current(loads.history()::recent);
    }

    /** With only that part of the recent load which would go with the keys to a new owner, and stay. */
    List<Holding> withArrivingLoad() {
        return current(loads::arriving);
    }

    /** See {@link Overloads#evidence}. There is none in a move or a failover, when the figures show mostly that, and not the keys' own load. */
    Map<Term, Duration> evidenceOfOverload() {
        return loads.isOverloaded() && loads.isSettled() ? loads.overloads().evidence() : Map.of();
    }

    /** Whether it is so already, and needs no new epoch. */
    boolean has(Placement placement) {
        return state.overlapping(placement.range())
                .anyMatch(epochState -> epochState.isCurrent()
                        && epochState.range().equals(placement.range())
                        && epochState.owner().equals(placement.owner()));
    }

    /** About how much of a current epoch's state lies in a slice. */
    long bytesOf(EpochState epochState, Slice slice) {
        Slice whole = epochState.range().slice();
        return (long) ((double) bytesOf(epochState) * whole.intersect(slice).width() / whole.width());
    }

    /** Whether it has no ranges, and files from an earlier term. */
    boolean hasLeftovers(Term worker) {
        return heartbeats
                .reportOf(worker)
                .filter(report -> !report.leftoverFiles().isEmpty())
                .isPresent();
    }

    /** Zero if it has not said. */
    long diskCapacityOf(Term worker) {
        return heartbeats
                .reportOf(worker)
                .map(report -> report.counters().diskCapacityBytes())
                .orElse(0L);
    }

    /** Of all keys. Unlike bytes, which rise and fall with snapshots and merges, this can be held against the minimum. */
    double shareMovedBy(List<ControlEvent.Move> moves) {
        long hashes = moves.stream()
                .flatMap(move -> state.overlapping(move.range())
                        .filter(epochState ->
                                epochState.isCurrent() && !epochState.owner().equals(move.owner()))
                        .map(epochState -> epochState
                                .range()
                                .slice()
                                .intersect(move.range().slice())))
                .mapToLong(Slice::width)
                .sum();
        return (double) hashes / Keys.HASH_LIMIT / state.layout().inputPartitions();
    }

    /** Estimates a new epoch's size from those that it is about to succeed, and returns the bytes that must be copied. */
    long expect(ControlEvent.Move move) {
        long bytes = 0;
        long movedBytes = 0;
        for (EpochState epochState : state.currentIn(move.range()).toList()) {
            long share = bytesOf(epochState, move.range().slice());
            bytes += share;
            boolean isThere = epochState.owner().equals(move.owner())
                    || copies.of(epochState).stream()
                            .filter(copy -> copy.slice().overlaps(move.range().slice()))
                            .limit(1)
                            .anyMatch(copy -> copy.holder().equals(move.owner()));
            movedBytes += isThere ? 0 : share;
        }
        knownBytes.put(move.epoch(), bytes);
        return movedBytes;
    }

    private List<Holding> current(Function<Range, Optional<RangeLoad>> loadOf) {
        knownBytes.keySet().removeIf(epoch -> !state.isCurrent(epoch));
        Leftovers leftovers = new Leftovers(state, heartbeats);
        return state.epochStates().stream()
                .filter(EpochState::isCurrent)
                .map(epochState -> holdingOf(epochState, loadOf.apply(epochState.range()), leftovers))
                .sorted(Comparator.comparing(Holding::range))
                .toList();
    }

    private Holding holdingOf(EpochState epochState, Optional<RangeLoad> load, Leftovers leftovers) {
        return new Holding(
                epochState.range(),
                Optional.of(epochState.owner()).filter(heartbeats::canKeepRanges),
                load.map(known -> known.buckets(loads.scale())).orElse(List.of()),
                hotKeysOf(epochState.range(), load),
                bytesOf(epochState),
                Stream.concat(leftovers.copiesOf(epochState).stream(), copies.of(epochState).stream())
                        .toList());
    }

    /** To the planner, a range that must not be cut is like one key. */
    private List<Holding.HotKey> hotKeysOf(Range range, Optional<RangeLoad> load) {
        Map<Slice, Double> bySlice = new LinkedHashMap<>();
        boolean staysWhole = loads.staysWhole(range.partition());
        if (staysWhole) {
            bySlice.put(range.slice(), 0.0);
        }
        load.ifPresent(known -> known.hotKeys()
                .forEach((hash, calls) -> bySlice.merge(
                        staysWhole ? range.slice() : loads.narrowestAround(range.partition(), hash),
                        calls,
                        Double::sum)));
        return bySlice.entrySet().stream()
                .map(key -> new Holding.HotKey(key.getKey(), Math.round(key.getValue() * loads.scale())))
                .toList();
    }

    private long bytesOf(EpochState epochState) {
        heartbeats
                .lastKnownStatusOf(epochState)
                .filter(status -> !status.load().isEmpty())
                .ifPresent(status -> knownBytes.put(epochState.epoch(), status.bytes()));
        Long known = knownBytes.get(epochState.epoch());
        return known != null ? known : epochState.closingBytes();
    }
}
