package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.RoundTrip;
import dev.tidewater.engine.protocol.Checkup;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Decides whose fault it is when workers find a broker slow. The leader times that broker itself. It is the broker's fault if the leader
 * finds it slow too, or if most workers do.
 */
final class SlowBrokers {
    /** Workers get through to a broker that has recovered one after another, as their connections time out. */
    private static final int TIMEOUTS_OF_BLAME = 8;

    private record Blame(long sinceNanos, long lastNanos) {}

    private final LeaderContext context;
    private final Supplier<List<Checkup>> checkups;
    private final Map<String, Blame> blamed = new TreeMap<>();
    private Map<String, Long> ownMillis = Map.of();

    /** @param checkups gives the latest of each worker */
    SlowBrokers(LeaderContext context, Supplier<List<Checkup>> checkups) {
        this.context = context;
        this.checkups = checkups;
    }

    void start() {
        List<Checkup> all = checkups.get();
        Map<String, Long> complaints = all.stream()
                .flatMap(checkup -> checkup.slowBrokers().stream())
                .collect(Collectors.groupingBy(RoundTrip::broker, Collectors.counting()));
        context.ports().log().timeBrokers(complaints.keySet(), result -> {
            ownMillis = result instanceof Result.Ok<List<RoundTrip>>(List<RoundTrip> trips)
                    ? trips.stream().collect(Collectors.toMap(RoundTrip::broker, RoundTrip::millis, Math::max))
                    : Map.of();
            blame(complaints, all.size());
            context.ports().loop().schedule(context.settings().heartbeatInterval(), this::start);
        });
    }

    /** How long the leader takes to reach a broker, if it has just done so and the broker is not to blame. */
    Optional<Long> millisIfSound(String broker) {
        return Optional.ofNullable(ownMillis.get(broker))
                .filter(millis -> millis < RoundTrip.SLOW_MILLIS && !blamed.containsKey(broker));
    }

    /** Names those that have been slow for a while, to a worker whose events suffer. */
    List<Problem> problems(Predicate<Checkup> suffers) {
        Set<String> felt = checkups.get().stream()
                .filter(suffers)
                .flatMap(checkup -> checkup.slowBrokers().stream())
                .map(RoundTrip::broker)
                .collect(Collectors.toSet());
        return blamed.entrySet().stream()
                .filter(entry ->
                        entry.getValue().lastNanos() - entry.getValue().sinceNanos() > context.failureTimeoutNanos())
                .map(Map.Entry::getKey)
                .filter(felt::contains)
                .map(
                        broker -> KafkaProblem.BROKER_SLOW.of(
                                broker,
                                "the Kafka broker at " + broker
                                        + " answers late or not at all, and not only to one node; check that broker and its network"))
                .toList();
    }

    private void blame(Map<String, Long> complaints, int workers) {
        long now = context.nanos();
        blamed.values().removeIf(blame -> now - blame.lastNanos() > TIMEOUTS_OF_BLAME * context.failureTimeoutNanos());
        complaints.forEach((broker, count) -> {
            if (ownMillis.getOrDefault(broker, 0L) >= RoundTrip.SLOW_MILLIS || (count > 1 && 2 * count > workers)) {
                blamed.merge(broker, new Blame(now, now), (earlier, _) -> new Blame(earlier.sinceNanos(), now));
            }
        });
    }
}
