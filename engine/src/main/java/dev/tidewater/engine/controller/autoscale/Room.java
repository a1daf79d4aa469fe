package dev.tidewater.engine.controller.autoscale;

import dev.tidewater.engine.keyspace.Term;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * For how long each worker has had no backlog. That is the taker's side of the evidence for a move: a worker that caught up a few seconds
 * before the others has not shown that it has more room than they.
 */
public final class Room {
    /**
     * @param givers each with how long a move from it may take
     * @param takers the only workers that may be given anything
     */
    public record Match(Map<Term, Duration> givers, Set<Term> takers) {}

    private final Map<Term, Long> sinceNanos = new HashMap<>();

    void observe(long nowNanos, Set<Term> withNoBacklog) {
        sinceNanos.keySet().retainAll(withNoBacklog);
        withNoBacklog.forEach(worker -> sinceNanos.putIfAbsent(worker, nowNanos));
    }

    /**
     * Cuts the givers' times down to what the takers can receive together.
     *
     * @param others the workers that could take; one that has not been observed has no ranges, and so has room
     */
    public Match match(long nowNanos, Map<Term, Duration> evidence, Set<Term> others) {
        long longestNanos =
                evidence.values().stream().mapToLong(Duration::toNanos).max().orElse(0);
        Map<Term, Long> roomNanos = others.stream()
                .filter(worker -> !evidence.containsKey(worker))
                .collect(Collectors.toMap(
                        worker -> worker,
                        worker -> Math.min(
                                longestNanos, nowNanos - sinceNanos.getOrDefault(worker, nowNanos - longestNanos))));
        // A plan shares out by load alone, so those that have had room for much less time than the rest are left out.
        long mostNanos = roomNanos.values().stream().max(Long::compare).orElse(0L);
        roomNanos.values().removeIf(nanos -> 2 * nanos < mostNanos);
        double offered =
                evidence.values().stream().mapToDouble(Duration::toNanos).sum();
        double taken =
                roomNanos.values().stream().mapToDouble(Long::doubleValue).sum();
        double share = taken < offered ? taken / offered : 1;
        Map<Term, Duration> givers = new TreeMap<>();
        evidence.forEach((giver, time) -> givers.put(giver, Duration.ofNanos((long) (share * time.toNanos()))));
        return new Match(givers, roomNanos.keySet());
    }
}
