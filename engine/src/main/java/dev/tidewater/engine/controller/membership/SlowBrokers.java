package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.RoundTrip;
import dev.tidewater.engine.protocol.Checkup;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Decides whose fault it is when workers find a broker slow. The other workers are the witnesses, and so is the leader, which times that
 * broker itself. No worker is at fault if the leader finds it slow too, if most workers or several machines do, or if more than a few
 * machines find any broker slow. A crowded network is slow on other links each moment, so complaints count for a while.
 *
 * <p>A stall that the leader saw too explains the complaints of its time. Once a worker has been well after it, it excuses that worker no more.
 */
final class SlowBrokers {
    /** Workers get through to a broker that has recovered one after another, as their connections time out. */
    private static final int TIMEOUTS_OF_BLAME = 8;

    /** Two machines of a large fleet may well be sick at once. */
    private static final int SEVERAL_MACHINES = 3;

    private static final int FEW_MACHINES_PERCENT = 3;

    private record Blame(long sinceNanos, long lastNanos) {}

    private record Link(String machine, String broker) {}

    private final LeaderContext context;
    private final Supplier<Collection<Checkup>> checkups;
    private final Map<String, Blame> blamed = new TreeMap<>();
    private final Map<Link, Long> slowLinkNanos = new HashMap<>();
    private final Map<String, Long> stalledNanos = new HashMap<>();
    private Map<String, Long> ownMillis = Map.of();

    /** @param checkups gives the latest of each worker */
    SlowBrokers(LeaderContext context, Supplier<Collection<Checkup>> checkups) {
        this.context = context;
        this.checkups = checkups;
    }

    void start() {
        Collection<Checkup> all = checkups.get();
        Map<String, Long> complaints = all.stream()
                .flatMap(checkup -> checkup.slowBrokers().stream())
                .collect(Collectors.groupingBy(RoundTrip::broker, Collectors.counting()));
        context.ports().log().timeBrokers(complaints.keySet(), result -> {
            ownMillis = result instanceof Result.Ok<List<RoundTrip>>(List<RoundTrip> trips)
                    ? trips.stream().collect(Collectors.toMap(RoundTrip::broker, RoundTrip::millis, Math::max))
                    : Map.of();
            review(complaints, all.size());
            context.ports().loop().schedule(context.settings().heartbeatInterval(), this::start);
        });
    }

    /**
     * Takes the word of a worker that has failed more than one checkup.
     *
     * @param wellNanos when it last found no broker slow
     */
    void onComplaint(Member witness, Checkup checkup, long wellNanos) {
        long now = context.nanos();
        String machine = witness.admission().info().host().orElse(witness.id());
        checkup.slowBrokers().stream()
                .filter(trip -> wellNanos >= stalledNanos.getOrDefault(trip.broker(), Long.MIN_VALUE))
                .forEach(trip -> slowLinkNanos.put(new Link(machine, trip.broker()), now));
        checkup.slowBrokers().stream()
                .map(RoundTrip::broker)
                .filter(this::hasWitnesses)
                .forEach(this::blame);
    }

    /** How long the leader takes to reach a broker, if it has just done so and the broker is not to blame. */
    Optional<Long> millisIfSound(String broker, long wellNanos) {
        return Optional.ofNullable(ownMillis.get(broker))
                .filter(millis -> millis < RoundTrip.SLOW_MILLIS && !isToBlame(broker, wellNanos));
    }

    private boolean isToBlame(String broker, long wellNanos) {
        Blame blame = blamed.get(broker);
        if (blame == null) {
            return false;
        }
        boolean isOnlyForAStall =
                blame.lastNanos() - context.failureTimeoutNanos() < stalledNanos.getOrDefault(broker, Long.MIN_VALUE);
        return !isOnlyForAStall || wellNanos <= blame.lastNanos();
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

    private void review(Map<String, Long> complaints, int workers) {
        long oldestNanos = context.nanos() - TIMEOUTS_OF_BLAME * context.failureTimeoutNanos();
        blamed.values().removeIf(blame -> blame.lastNanos() < oldestNanos);
        slowLinkNanos.values().removeIf(nanos -> nanos < oldestNanos);
        stalledNanos.values().removeIf(nanos -> nanos < oldestNanos);
        complaints.forEach((broker, count) -> {
            if (ownMillis.getOrDefault(broker, 0L)
                    >= context.settings().failureTimeout().toMillis()) {
                stalledNanos.put(broker, context.nanos());
                slowLinkNanos.keySet().removeIf(link -> link.broker().equals(broker));
            }
            if (ownMillis.getOrDefault(broker, 0L) >= RoundTrip.SLOW_MILLIS || (count > 1 && 2 * count > workers)) {
                blame(broker);
            }
        });
    }

    private void blame(String broker) {
        long now = context.nanos();
        blamed.merge(broker, new Blame(now, now), (earlier, _) -> new Blame(earlier.sinceNanos(), now));
    }

    private boolean hasWitnesses(String broker) {
        int few = Math.max(SEVERAL_MACHINES, context.state().members().size() * FEW_MACHINES_PERCENT / 100);
        return haveComplained(few + 1, _ -> true) || haveComplained(SEVERAL_MACHINES, broker::equals);
    }

    private boolean haveComplained(int machines, Predicate<String> ofBroker) {
        return slowLinkNanos.keySet().stream()
                        .filter(link -> ofBroker.test(link.broker()))
                        .map(Link::machine)
                        .distinct()
                        .limit(machines)
                        .count()
                == machines;
    }
}
