package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LastRanges.Held;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.placement.Holding;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The files that workers with no ranges have on their disks from earlier terms, as reported just now. It is only a hint: a file may be
 * incomplete, and its worker checks it before using it.
 */
final class Leftovers {
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Map<Integer, List<Term>> holders = new HashMap<>();

    Leftovers(ControlState state, HeartbeatTracker heartbeats) {
        this.state = state;
        this.heartbeats = heartbeats;
        state.members().stream()
                .map(Member::term)
                .filter(heartbeats::isAlive)
                .forEach(worker -> filesOf(worker)
                        .forEach(file -> holders.computeIfAbsent(file, _ -> new ArrayList<>(1))
                                .add(worker)));
    }

    /**
     * The workers that have most of the bytes of some stretch of a range, and first the one that has the most. Neighbours can each have
     * a part of the same file. So before them come the workers that held a stretch in their last term, and still have most of its files. Of workers
     * whose last ranges are not known, the one with fewer other files is likelier to have this part. That is too weak a guess to take a range from a worker on which it has landed.
     */
    List<Holding.Copy> copiesOf(EpochState epochState) {
        if (holders.isEmpty()) {
            return List.of();
        }
        List<SstView> layers = layersOf(epochState, epochState.range().slice()).toList();
        Map<Term, List<SstView>> held = new TreeMap<>();
        for (SstView layer : layers) {
            holders.getOrDefault(Report.hashOfFile(layer.run().name()), List.of())
                    .forEach(holder ->
                            held.computeIfAbsent(holder, _ -> new ArrayList<>()).add(layer));
        }
        Stream<Holding.Copy> byFilesAlone = held.entrySet().stream()
                .filter(_ -> !heartbeats.canKeepRanges(epochState.owner()) || !heartbeats.hasLanded(epochState))
                .filter(own -> lastRangesOf(own.getKey()).isEmpty())
                .filter(own -> 2 * bytesOf(own.getValue().stream()) > bytesOf(within(hullOf(own.getValue()), layers)))
                .sorted(Comparator.comparingInt(own -> filesOf(own.getKey()).size()))
                .sorted(Comparator.comparingLong(own -> -bytesOf(own.getValue().stream())))
                .map(own -> new Holding.Copy(
                        leavingNoSliver(
                                hullOf(own.getValue()), epochState.range().slice()),
                        own.getKey()));
        Stream<Holding.Copy> ofLastOwners = ofLastOwners(epochState, held.keySet())
                .filter(copy -> 2 * bytesOf(within(copy.slice(), held.getOrDefault(copy.holder(), List.of())))
                        > bytesOf(within(copy.slice(), layers)));
        return Stream.concat(ofLastOwners, byFilesAlone).distinct().toList();
    }

    /**
     * The one that held a stretch first comes first, since the others may only just have been given it. But a restart does not undo a
     * move, so a worker that had handed the stretch over comes last, and only if the range has no owner.
     */
    private Stream<Holding.Copy> ofLastOwners(EpochState epochState, Set<Term> workers) {
        Range range = epochState.range();
        Map<Held, Holding.Copy> inOrder =
                new TreeMap<>(Comparator.comparing(Held::wasHandedOver).thenComparing(Held::epoch));
        for (Term worker : workers) {
            lastRangesOf(worker).stream()
                    .filter(held -> held.range().overlaps(range))
                    .filter(held -> !held.wasHandedOver() || !heartbeats.canKeepRanges(epochState.owner()))
                    .forEach(held -> inOrder.put(
                            held, new Holding.Copy(held.range().slice().intersect(range.slice()), worker)));
        }
        return inOrder.values().stream();
    }

    private List<Held> lastRangesOf(Term worker) {
        return state.lastRanges().of(state.member(worker).id());
    }

    private List<Integer> filesOf(Term worker) {
        return heartbeats.reportOf(worker).map(Report::leftoverFiles).orElse(List.of());
    }

    /** Those of its latest checkpoint that the leader knows of, or else those that it began with. */
    private Stream<SstView> layersOf(EpochState epochState, Slice slice) {
        return epochState
                .closing()
                .or(() -> heartbeats.reportOf(epochState.owner()).stream()
                        .flatMap(report -> report.restatement().checkpoints().stream())
                        .filter(checkpoint -> checkpoint.epoch().equals(epochState.epoch()))
                        .findFirst())
                .or(() -> state.fallbackOf(epochState.epoch()))
                .map(checkpoint -> within(slice, checkpoint.layers()))
                .orElseGet(() -> epochState.predecessors().stream()
                        .flatMap(epoch -> state.findEpochState(epoch).stream())
                        .filter(earlier -> earlier.range().slice().overlaps(slice))
                        .flatMap(earlier ->
                                layersOf(earlier, earlier.range().slice().intersect(slice))));
    }

    private static Stream<SstView> within(Slice slice, List<SstView> layers) {
        return layers.stream()
                .filter(layer -> layer.slice().overlaps(slice))
                .map(layer -> new SstView(layer.run(), layer.slice().intersect(slice)));
    }

    private static Slice hullOf(List<SstView> layers) {
        return new Slice(
                layers.stream().mapToInt(layer -> layer.slice().from()).min().orElseThrow(),
                layers.stream().mapToInt(layer -> layer.slice().until()).max().orElseThrow());
    }

    /** Files may end a little short of their range, and what lies beyond them is not worth a range of its own. */
    private static Slice leavingNoSliver(Slice part, Slice whole) {
        int sliver = whole.width() / 16;
        return new Slice(
                part.from() - whole.from() <= sliver ? whole.from() : part.from(),
                whole.until() - part.until() <= sliver ? whole.until() : part.until());
    }

    private static long bytesOf(Stream<SstView> layers) {
        return layers.mapToLong(SstView::bytes).sum();
    }
}
