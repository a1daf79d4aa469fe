package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Knows which workers have had which keys while moves overtake each other. A first handover to a worker costs seconds of misses, and
 * a later one finds the cache that it left. So the keys that must be away from their bytes should be those that already were, and with the same workers.
 */
final class WarmOwners {
    /** Of a share. Less is not worth a range of its own. */
    private static final double MIN_CUT = 0.1;

    private record AtHome(HeldPiece piece, Term home) {}

    /** Sorted, and tiling every partition. */
    private final List<AtHome> pieces = new ArrayList<>();

    /** Both must be sorted. */
    WarmOwners(List<Holding> holdings, List<Placement> atHome) {
        int next = 0;
        for (Holding holding : holdings) {
            Term owner = holding.owner().orElse(DraftAssignment.NOBODY);
            for (HeldPiece piece : HeldPiece.of(holding.range(), owner, holding.copies())) {
                while (!atHome.get(next).range().overlaps(piece.range())) {
                    next++;
                }
                pieces.add(new AtHome(piece, atHome.get(next).owner()));
            }
        }
    }

    /** The weight that a sorted plan gives to workers that have never had it. */
    double cold(List<Placement> plan, Profile size) {
        List<Placement> homes = pieces.stream().map(WarmOwners::placed).toList();
        double cold = 0;
        int next = 0;
        for (Transfer transfer : Transfer.between(homes, plan)) {
            next += homes.get(next).range().overlaps(transfer.range()) ? 0 : 1;
            cold += pieces.get(next).piece().holders().contains(transfer.to()) ? 0 : size.weight(transfer.range());
        }
        return cold;
    }

    /** A layout to plan from. Homes that have too much give first to the present owners, and then to earlier ones, oldest first. */
    List<Placement> start(List<Term> workers, Profile load) {
        Dealing dealing = new Dealing(workers, load);
        dealing.offerEach(HeldPiece::owner);
        int most = pieces.stream()
                .mapToInt(it -> it.piece().holders().size())
                .max()
                .orElse(0);
        for (int index = 0; index < most; index++) {
            int rank = index;
            dealing.offerEach(
                    piece -> piece.holders().get(Math.min(rank, piece.holders().size() - 1)));
        }
        return dealing.layout();
    }

    private static Placement placed(AtHome it) {
        return new Placement(it.piece().range(), it.home());
    }

    private final class Dealing {
        private final Profile load;
        private final LoadBounds band;
        private final Map<Term, Double> weights = new HashMap<>();
        private final List<Placement> away = new ArrayList<>();
        private List<AtHome> left = pieces;

        Dealing(List<Term> workers, Profile load) {
            this.load = load;
            this.band = LoadBounds.narrow(load.total() / workers.size());
            workers.forEach(worker -> weights.put(worker, 0.0));
            pieces.forEach(it -> add(it.home(), load.weight(it.piece().range())));
        }

        void offerEach(Function<HeldPiece, Term> takerOf) {
            List<AtHome> kept = new ArrayList<>();
            for (AtHome it : left) {
                Term taker = takerOf.apply(it.piece());
                Optional<Range> gift = taker.equals(it.home()) ? Optional.empty() : partFor(taker, it);
                if (gift.isEmpty()) {
                    kept.add(it);
                    continue;
                }
                away.add(new Placement(gift.get(), taker));
                add(taker, load.weight(gift.get()));
                add(it.home(), -load.weight(gift.get()));
                Ranges.without(it.piece().range(), gift.get())
                        .forEach(rest -> kept.add(new AtHome(it.piece().cutTo(rest), it.home())));
            }
            left = kept;
        }

        /** One that is not among the workers has room for nothing, and too much of anything. */
        private Optional<Range> partFor(Term taker, AtHome it) {
            Range range = it.piece().range();
            double ofTaker = weights.getOrDefault(taker, Double.POSITIVE_INFINITY);
            double ofHome = weights.getOrDefault(it.home(), Double.POSITIVE_INFINITY);
            double wanted = Math.min(band.aim() - ofTaker, ofHome - band.aim());
            if (wanted > 0
                    && ofTaker + load.weight(range) <= band.ceiling()
                    && ofHome - load.weight(range) >= band.floor()) {
                return Optional.of(range);
            }
            int cut = wanted < MIN_CUT * band.aim() ? range.slice().from() : load.cutAtMost(range, wanted);
            return cut == range.slice().from() ? Optional.empty() : Optional.of(Ranges.before(range, cut));
        }

        private void add(Term worker, double weight) {
            weights.computeIfPresent(worker, (_, before) -> before + weight);
        }

        List<Placement> layout() {
            List<Placement> layout = new ArrayList<>(away);
            left.forEach(it -> layout.add(placed(it)));
            layout.sort(Comparator.comparing(Placement::range));
            return Ranges.joinNeighbours(layout);
        }
    }
}
