package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.WorkerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;

/**
 * Chooses among workers that are otherwise equal by where they run. It spreads a job evenly over zones, and then over machines, so that
 * the loss of one takes as little as it can. It passes over those near a worker that has just failed, which may be gone as well.
 */
final class Locations {
    /** How many of some workers are in each place. A place that is not known is shared with nobody. */
    private static final class Census {
        private final Map<String, Integer> zones = new HashMap<>();
        private final Map<String, Integer> hosts = new HashMap<>();

        void add(WorkerInfo worker) {
            worker.zone().ifPresent(zone -> zones.merge(zone, 1, Integer::sum));
            worker.host().ifPresent(host -> hosts.merge(host, 1, Integer::sum));
        }

        Comparator<WorkerInfo> fewestNeighboursFirst() {
            return Comparator.comparingInt((WorkerInfo worker) -> countOf(worker.zone(), zones))
                    .thenComparingInt(this::onHostOf);
        }

        int onHostOf(WorkerInfo worker) {
            return countOf(worker.host(), hosts);
        }

        private static int countOf(Optional<String> place, Map<String, Integer> counts) {
            return place.isEmpty() ? 0 : counts.getOrDefault(place.get(), 0);
        }
    }

    private record Candidate(Term term, WorkerInfo info, int place, int chosenOnHost) {}

    private Locations() {}

    /**
     * Takes whole tiers while they fit, and chooses from the next. Where places make no difference, it takes the first.
     *
     * @param failed the workers that are being fenced
     */
    static List<Term> choose(
            List<List<Term>> tiers, int wanted, Function<Term, WorkerInfo> infoOf, List<WorkerInfo> failed) {
        List<Term> chosen = new ArrayList<>();
        for (List<Term> tier : tiers) {
            if (tier.size() <= wanted - chosen.size()) {
                chosen.addAll(tier);
            } else if (chosen.size() < wanted) {
                List<Term> some = someOf(
                        tier,
                        wanted - chosen.size(),
                        infoOf,
                        chosen.stream().map(infoOf).toList(),
                        failed);
                tier.stream().filter(Set.copyOf(some)::contains).forEach(chosen::add);
            }
        }
        return List.copyOf(chosen);
    }

    private static List<Term> someOf(
            List<Term> tier,
            int count,
            Function<Term, WorkerInfo> infoOf,
            List<WorkerInfo> others,
            List<WorkerInfo> failed) {
        Census ofFailed = new Census();
        failed.forEach(ofFailed::add);
        Census ofChosen = new Census();
        others.forEach(ofChosen::add);
        Comparator<Candidate> bestFirst = Comparator.comparing(
                Candidate::info, ofFailed.fewestNeighboursFirst().thenComparing(ofChosen.fewestNeighboursFirst()));
        // A choice changes the order within a zone only by its host, so each zone keeps its candidates in a heap.
        Comparator<Candidate> withinAZone = Comparator.comparingInt((Candidate it) -> ofFailed.onHostOf(it.info()))
                .thenComparingInt(Candidate::chosenOnHost)
                .thenComparingInt(Candidate::place);
        Map<Optional<String>, Queue<Candidate>> zones = new HashMap<>();
        for (int place = 0; place < tier.size(); place++) {
            WorkerInfo info = infoOf.apply(tier.get(place));
            zones.computeIfAbsent(info.zone(), _ -> new PriorityQueue<>(withinAZone))
                    .add(new Candidate(tier.get(place), info, place, ofChosen.onHostOf(info)));
        }
        List<Term> some = new ArrayList<>();
        while (some.size() < count) {
            Candidate best = zones.values().stream()
                    .filter(zone -> !zone.isEmpty())
                    .map(zone -> bestOf(zone, ofChosen))
                    .min(bestFirst.thenComparingInt(Candidate::place))
                    .orElseThrow();
            Objects.requireNonNull(zones.get(best.info().zone())).remove();
            ofChosen.add(best.info());
            some.add(best.term());
        }
        return some;
    }

    /** Counts only rise, so the head is the best once its own count is up to date. */
    private static Candidate bestOf(Queue<Candidate> zone, Census ofChosen) {
        while (zone.element().chosenOnHost() != ofChosen.onHostOf(zone.element().info())) {
            Candidate stale = zone.remove();
            zone.add(new Candidate(stale.term(), stale.info(), stale.place(), ofChosen.onHostOf(stale.info())));
        }
        return zone.element();
    }
}
