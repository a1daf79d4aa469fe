package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Gives some heirs equal shares of the lost state, whatever else they have. The {@link Planner} evens out load, and so would leave
 * nearly all of it to the spares among them, which would then take longest to restore it.
 */
public final class EqualShares {
    /** A range that is cut takes a round trip more to restore, so a share may be off by this much to avoid a cut. */
    private static final double SLACK = 0.25;

    private EqualShares() {}

    /**
     * Returns the complete new layout, sorted by range.
     *
     * @param staying the workers that keep their ranges
     */
    public static List<Placement> plan(List<Holding> holdings, List<Term> staying, List<Term> heirs) {
        List<Placement> layout = new ArrayList<>();
        List<Holding> lost = new ArrayList<>();
        for (Holding holding : holdings) {
            holding.owner()
                    .filter(staying::contains)
                    .ifPresentOrElse(
                            owner -> layout.add(new Placement(holding.range(), owner)), () -> lost.add(holding));
        }
        lost.sort(Comparator.comparing(Holding::range));
        double share = lost.stream().mapToDouble(EqualShares::weightOf).sum() / heirs.size();
        int heir = 0;
        double dealt = 0;
        for (Holding holding : lost) {
            Range rest = holding.range();
            Slice whole = rest.slice();
            double weight = weightOf(holding);
            for (; heir < heirs.size() - 1 && dealt + weight > (heir + 1 + SLACK) * share; heir++) {
                double room = (heir + 1) * share - dealt;
                int cut = whole.from() + (int) (whole.width() * room / weight);
                if (room > SLACK * share && cut > rest.slice().from() && cut < whole.until()) {
                    layout.add(new Placement(Ranges.before(rest, cut), heirs.get(heir)));
                    rest = Ranges.from(rest, cut);
                }
            }
            layout.add(new Placement(rest, heirs.get(heir)));
            dealt += weight;
        }
        layout.sort(Comparator.comparing(Placement::range));
        return layout;
    }

    private static double weightOf(Holding holding) {
        return Math.max(1, holding.bytes());
    }
}
