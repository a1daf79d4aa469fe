package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Checkup;
import dev.tidewater.engine.protocol.Demand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Finds the worker whose processor passes its checkups, and is still too slow for its share. Such a worker stays behind though it is
 * given no more than its peers, and a call costs it far more than theirs did at their worst in that time. So neither a hot key nor the
 * last worker to end a billing run looks like one.
 */
final class SlowProcessors {
    /**
     * What it takes to blame a machine.
     *
     * @param partitions the worker must have ranges of so many, all dear, since one partition's keys may be dear anywhere
     */
    private record Proof(int looks, double timesDearer, int partitions, String words) {}

    private static final Proof WITHHELD = new Proof(3, 1.25, 1, "its host withholds much of its processor");
    private static final Proof UNEXPLAINED =
            new Proof(30, 2, 2, "each event takes it far longer than it takes its peers");

    private static final long MUCH_WITHHELD_PERCENT = 25;
    private static final int TIMES_THE_PEERS_WITHHELD = 3;
    private static final double LIKE_LOAD = 1.5;
    private static final double CATCHING_UP = 0.9;

    /** An active worker whose state has all landed. */
    record Worker(Term term, Checkup checkup, List<Share> shares) {
        long arrivals() {
            return shares.stream()
                    .mapToLong(share -> share.demand().arrivalsPerMinute())
                    .sum();
        }
    }

    /** One of its ranges. */
    record Share(int stage, int partition, Demand demand) {
        long nanosPerCall() {
            return demand.nanosPerCall();
        }
    }

    /** A stretch of looks at each of which a worker was late. */
    private static final class Spell {
        final Map<Integer, Long> dearestUsualNanos = new HashMap<>();
        int looks;
        long longestWaitMillis;
        long withheld;
        long usualWithheld;
        Optional<Ailment> ailment = Optional.empty();
    }

    private Map<Term, Spell> spells = Map.of();

    /** Is called about once a second. */
    void look(List<Worker> workers, long lateMillis) {
        Map<Integer, Long> usualNanos = workers.stream()
                .flatMap(worker -> worker.shares().stream())
                .filter(share -> share.nanosPerCall() > 0)
                .collect(Collectors.groupingBy(
                        Share::stage,
                        Collectors.collectingAndThen(Collectors.toList(), all -> usual(all, Share::nanosPerCall))));
        long usualWithheld = usual(workers, worker -> worker.checkup().withheldPercent());
        long usualArrivals = usual(workers, Worker::arrivals);

        Map<Term, Spell> earlier = spells;
        spells = new HashMap<>();
        for (Worker worker : workers) {
            long waitMillis = worker.checkup().waitMillis();
            if (waitMillis < lateMillis) {
                continue;
            }
            Spell spell = earlier.getOrDefault(worker.term(), new Spell());
            spells.put(worker.term(), spell);
            usualNanos.forEach((stage, nanos) -> spell.dearestUsualNanos.merge(stage, nanos, Math::max));
            spell.looks++;
            spell.longestWaitMillis = Math.max(spell.longestWaitMillis, waitMillis);
            spell.withheld += worker.checkup().withheldPercent();
            spell.usualWithheld += usualWithheld;
            boolean shouldKeepUpAndDoesNot = worker.arrivals() <= LIKE_LOAD * usualArrivals
                    && waitMillis >= CATCHING_UP * spell.longestWaitMillis;
            spell.ailment =
                    shouldKeepUpAndDoesNot || spell.ailment.isPresent() ? judge(worker, spell) : Optional.empty();
        }
    }

    Optional<Ailment> ailmentOf(Term term) {
        return Optional.ofNullable(spells.get(term)).flatMap(spell -> spell.ailment);
    }

    private static Optional<Ailment> judge(Worker worker, Spell spell) {
        boolean isWithheld = spell.withheld
                >= Math.max(MUCH_WITHHELD_PERCENT * spell.looks, TIMES_THE_PEERS_WITHHELD * spell.usualWithheld);
        Proof proof = isWithheld ? WITHHELD : UNEXPLAINED;
        List<Share> called = worker.shares().stream()
                .filter(share -> share.nanosPerCall() > 0)
                .toList();
        boolean isProved = spell.looks >= proof.looks()
                && called.stream().map(Share::partition).distinct().count() >= proof.partitions()
                && called.stream()
                        .allMatch(share -> share.nanosPerCall()
                                >= proof.timesDearer() * spell.dearestUsualNanos.getOrDefault(share.stage(), 0L));
        return Optional.of(new Ailment(Ailment.Part.THROUGHPUT, proof.words())).filter(_ -> isProved);
    }

    /** The accused is among them, so of two in the middle it takes the lower. */
    private static <T> long usual(List<T> all, ToLongFunction<T> figure) {
        return all.stream()
                .mapToLong(figure)
                .sorted()
                .skip(Math.max(0, all.size() - 1) / 2)
                .findFirst()
                .orElse(0);
    }
}
