package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Checkup;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Some workers' checkups at one moment, sorted once. A lost broker makes every checkup of the fleet ask what is usual among the others.
 */
final class Peers {
    /** The median of each figure. */
    record Usual(long stolenPercent, long diskMillis, long waitMillis) {
        static final Usual OF_NOBODY = new Usual(0, 0, 0);
    }

    private final Map<Term, Checkup> checkups;
    private final Figure stolenPercent;
    private final Figure diskMillis;
    private final Figure waitMillis;

    Peers(Map<Term, Checkup> checkups) {
        this.checkups = checkups;
        this.stolenPercent = new Figure(Checkup::stolenPercent);
        this.diskMillis = new Figure(Checkup::diskMillis);
        this.waitMillis = new Figure(Checkup::waitMillis);
    }

    boolean hasAnyBesides(Term term) {
        return checkups.size() > (checkups.containsKey(term) ? 1 : 0);
    }

    Usual besides(Term term) {
        return hasAnyBesides(term)
                ? new Usual(stolenPercent.besides(term), diskMillis.besides(term), waitMillis.besides(term))
                : Usual.OF_NOBODY;
    }

    private final class Figure {
        private final ToLongFunction<Checkup> of;
        private final long[] sorted;

        Figure(ToLongFunction<Checkup> of) {
            this.of = of;
            this.sorted = checkups.values().stream().mapToLong(of).sorted().toArray();
        }

        /** Of two in the middle it takes the higher, which favours the accused. */
        long besides(Term term) {
            Checkup own = checkups.get(term);
            if (own == null) {
                return sorted[sorted.length / 2];
            }
            int middle = (sorted.length - 1) / 2;
            return sorted[of.applyAsLong(own) <= sorted[middle] ? middle + 1 : middle];
        }
    }
}
