package dev.tidewater.engine.controller.autoscale;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Demand;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the workers that are behind and will not soon catch up, and says when a plan could rescue them. Unlike a {@linkplain HotSpots hot
 * spot}, this is acted on within seconds, since events are waiting. Each plan that does not end a worker's overload makes that worker's next wait four times as long.
 */
public final class Overloads {
    /** Of the worker's own work. */
    private static final double SECONDS_OF_A_BACKLOG = 2;

    /** A backlog that will be gone by then is gone before a move could help. */
    private static final double SECONDS_TO_CATCH_UP = 15;

    private static final long LASTING_NANOS = Duration.ofSeconds(4).toNanos();
    private static final long FIRST_WAIT_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long LONGEST_WAIT_NANOS = Duration.ofHours(1).toNanos();

    /** A move hides an overload until it has landed, so it is over only when a settled job has had none for this long. */
    private static final long CALM_NANOS = Duration.ofSeconds(30).toNanos();

    private static final double UNEVEN_SHARE = 1.15;

    /** A worker that gets this much faster is still warming up, and has not shown what it can do. */
    private static final double FASTER = 1.1;

    /** A worker's rates are averages, so for this long after it has become full it only seems to be getting faster. */
    private static final long METERS_SETTLE_NANOS = Duration.ofSeconds(20).toNanos();

    /** @param callsPerSecond its speed when it last got faster, which was at {@code steadySinceNanos} */
    private record Behind(long sinceNanos, long steadySinceNanos, double callsPerSecond) {
        Behind followedBy(Behind now) {
            if (now.sinceNanos - sinceNanos < METERS_SETTLE_NANOS) {
                return new Behind(sinceNanos, steadySinceNanos, now.callsPerSecond);
            }
            return now.callsPerSecond > FASTER * callsPerSecond
                    ? new Behind(sinceNanos, now.steadySinceNanos, now.callsPerSecond)
                    : this;
        }
    }

    /** Those of one worker, since it was last calm. */
    private static final class Rescues {
        long waitNanos;
        long nextNanos;
        long troubledNanos;
    }

    private final Map<Term, Behind> behind = new HashMap<>();
    private final Room room = new Room();
    private final Map<Term, Duration> overloaded = new TreeMap<>();
    private final Set<Term> withBacklog = new HashSet<>();
    private final Map<Term, Long> lastMovingNanos = new HashMap<>();
    private final Map<Term, Rescues> rescues = new HashMap<>();

    /** Until then the figures still show the last move. */
    private long measuredFromNanos = Long.MIN_VALUE;

    /** @param demands of those of each worker's ranges that a plan could help */
    public void observe(long nowNanos, Map<Term, List<Demand>> demands) {
        behind.keySet().removeIf(worker -> !isBehind(demands.getOrDefault(worker, List.of())));
        overloaded.clear();
        withBacklog.clear();
        demands.forEach((worker, own) -> {
            if (hasBacklog(own)) {
                withBacklog.add(worker);
            }
            if (isBehind(own)) {
                Behind spell =
                        behind.merge(worker, new Behind(nowNanos, nowNanos, callsPerSecond(own)), Behind::followedBy);
                if (nowNanos - spell.sinceNanos() >= LASTING_NANOS) {
                    overloaded.put(
                            worker, Duration.ofNanos(gainPerSecond(own) > 0 ? 0 : nowNanos - spell.steadySinceNanos()));
                }
            }
        });
        Set<Term> withRoom = new HashSet<>(demands.keySet());
        withRoom.removeAll(withBacklog);
        room.observe(nowNanos, withRoom);
    }

    /** @param moving the workers that are sending or receiving state */
    public void observeMoves(long nowNanos, List<Term> moving) {
        moving.forEach(worker -> lastMovingNanos.put(worker, nowNanos));
        lastMovingNanos.values().removeIf(nanos -> nowNanos - nanos >= FIRST_WAIT_NANOS);
    }

    /** Whether a worker's figures show a move of its own, so that a rescue must neither take from it nor give to it. */
    public boolean showsAMove(Term worker) {
        return lastMovingNanos.containsKey(worker);
    }

    public Room room() {
        return room;
    }

    public Set<Term> workers() {
        return overloaded.keySet();
    }

    /** For how long each of those has been behind without getting faster. It is zero for one whose backlog is shrinking. */
    public Map<Term, Duration> evidence() {
        return new TreeMap<>(overloaded);
    }

    /** The workers that have no time for more, even if they are catching up. */
    public Set<Term> withBacklog() {
        return withBacklog;
    }

    /** Says that the rescue that was just due is not yet worth its bytes, so that it does not count as one that failed. */
    public void postponeRescue(long nowNanos, Set<Term> workers) {
        for (Term worker : workers) {
            Rescues own = Objects.requireNonNull(rescues.get(worker));
            own.waitNanos /= 4;
            own.nextNanos = nowNanos + LASTING_NANOS;
        }
    }

    /**
     * The workers to relieve now, with their {@link #evidence}.
     *
     * @param isSettled whether most workers have no part in a move
     * @param loads of every worker that the plan could take from or give to
     */
    public Map<Term, Duration> takeDueRescues(long nowNanos, boolean isSettled, Map<Term, Long> loads) {
        if (!isSettled) {
            measuredFromNanos = nowNanos + FIRST_WAIT_NANOS;
        }
        rescues.forEach((worker, own) -> {
            if (!isSettled || overloaded.containsKey(worker) || showsAMove(worker)) {
                own.troubledNanos = nowNanos;
            }
        });
        rescues.values().removeIf(own -> nowNanos - own.troubledNanos >= CALM_NANOS);
        Map<Term, Duration> due = evidence();
        due.keySet().removeIf(worker -> !loads.containsKey(worker) || isWaiting(worker, nowNanos));
        double mean = meanOf(loads);
        if (nowNanos < measuredFromNanos
                || due.keySet().stream().noneMatch(worker -> loads.getOrDefault(worker, 0L) > UNEVEN_SHARE * mean)
                || !isThereRoom(loads)) {
            return Map.of();
        }
        for (Term worker : due.keySet()) {
            Rescues own = rescues.computeIfAbsent(worker, _ -> new Rescues());
            own.waitNanos = Math.clamp(4 * own.waitNanos, FIRST_WAIT_NANOS, LONGEST_WAIT_NANOS);
            own.nextNanos = nowNanos + own.waitNanos;
            own.troubledNanos = nowNanos;
        }
        return due;
    }

    private boolean isWaiting(Term worker, long nowNanos) {
        Rescues own = rescues.get(worker);
        return own != null && nowNanos < own.nextNanos;
    }

    /**
     * Whether most of what a plan would move to even out these loads would go to workers with no backlog. The others have no time for
     * it, even if they are catching up, and a move's misses would put them further behind.
     */
    public boolean isThereRoom(Map<Term, Long> loads) {
        double mean = meanOf(loads);
        return loads.entrySet().stream()
                        .mapToDouble(load ->
                                Math.max(0, mean - load.getValue()) * (withBacklog.contains(load.getKey()) ? -1 : 1))
                        .sum()
                >= 0;
    }

    private static double meanOf(Map<Term, Long> loads) {
        return loads.values().stream().mapToLong(Long::longValue).average().orElse(0);
    }

    private static boolean hasBacklog(List<Demand> demands) {
        return isBacklog(demands.stream().mapToLong(Demand::backlog).sum(), demands);
    }

    /** Whether so many calls that wait are more than the usual queue of a worker with these ranges. */
    static boolean isBacklog(long calls, List<Demand> demands) {
        return calls > SECONDS_OF_A_BACKLOG * callsPerSecond(demands);
    }

    private static double callsPerSecond(List<Demand> demands) {
        return demands.stream().mapToLong(Demand::allCallsPerMinute).sum() / 60.0;
    }

    private static boolean isBehind(List<Demand> demands) {
        long backlog = demands.stream().mapToLong(Demand::backlog).sum();
        return hasBacklog(demands) && backlog > SECONDS_TO_CATCH_UP * gainPerSecond(demands);
    }

    private static double gainPerSecond(List<Demand> demands) {
        return callsPerSecond(demands)
                - demands.stream().mapToLong(Demand::arrivalsPerMinute).sum() / 60.0;
    }
}
