package dev.tidewater.engine.controller.autoscale;

import dev.tidewater.engine.controller.autoscale.Workload.Condition;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Demand;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Works out a job's {@link Workload} from what its ranges report.
 *
 * <p>A range's work is its arrivals times what a call costs it. A later stage gets only what the earlier ones pass on, so its figures
 * are scaled by how far those are from keeping up. If a first stage does half of what arrives, and a second is 30% busy, then the
 * second needs 60%.
 *
 * <p>A backlog counts only where it waits for something that another worker has more of. No key can use more than one worker.
 */
public final class WorkloadMeter {
    /** Each worker has its own thread, cache, disk and limit of calls to a service. */
    private static final Set<Wait> FOR_A_WORKER = Set.of(Wait.TURN, Wait.TIMERS, Wait.STATE, Wait.SERVICE);

    /**
     * What one range has last reported.
     *
     * @param demand empty if it has made no call lately
     * @param isIndivisible whether no plan can split it
     */
    public record Reading(int stage, Term worker, RangeStatus status, Optional<Demand> demand, boolean isIndivisible) {
        private boolean isSettled() {
            return status.phase() == RangeStatus.Phase.SETTLED;
        }

        private boolean isHeld() {
            return status.problem().isPresent() && status.lag() > 0;
        }

        /** Its demand goes on for a while, at the cost of its last calls, but no worker could make the next. */
        private boolean isBlocked() {
            return status.blockedOn().isPresent();
        }

        private boolean waitsForItsWorker() {
            return isSettled()
                    && !isHeld()
                    && status.waitsFor().filter(FOR_A_WORKER::contains).isPresent();
        }
    }

    /** Where a range's input ended at some moment. */
    private record End(long offset, long nanos) {}

    /** Calls, or work: what is done each second, what would keep up, and what waits. */
    private record Flow(double done, double needed, double waiting) {
        static final Flow NONE = new Flow(0, 0, 0);

        Flow plus(Flow other) {
            return new Flow(done + other.done, needed + other.needed, waiting + other.waiting);
        }

        Flow times(double factor) {
            return new Flow(done * factor, needed * factor, waiting * factor);
        }

        /** The same calls, once their senders keep up and have caught up. */
        Flow behind(Flow senders) {
            return senders.done == 0
                    ? this
                    : new Flow(
                            done,
                            needed * senders.needed / senders.done,
                            waiting + needed * senders.waiting / senders.done);
        }

        /** Of calls that only one worker can make, and that take this share of its time now. */
        Flow onOneWorker(double share) {
            return new Flow(done, share == 0 ? needed : Math.min(needed, done / share), 0);
        }
    }

    private final long windowNanos;

    /** For each range, the first end that it has not yet reached. */
    private Map<Epoch, End> ends = Map.of();

    private double settledSecondsPerEvent;

    public WorkloadMeter(Duration window) {
        this.windowNanos = window.toNanos();
    }

    /**
     * @param senders for each stage, the earlier ones that send to it
     * @param known what the readings do not show of the job's condition
     */
    public Workload measure(long nowNanos, List<Reading> readings, List<List<Integer>> senders, Condition known) {
        Map<Term, List<Reading>> byWorker =
                readings.stream().collect(Collectors.groupingBy(Reading::worker, TreeMap::new, Collectors.toList()));
        Map<Term, List<Reading>> full = new TreeMap<>(byWorker);
        full.values().removeIf(own -> !isFull(own));
        Map<Integer, List<Reading>> byStage = readings.stream().collect(Collectors.groupingBy(Reading::stage));
        List<Flow> calls = new ArrayList<>();
        Flow work = Flow.NONE;
        for (int stage = 0; stage < senders.size(); stage++) {
            Flow sent = senders.get(stage).stream().map(calls::get).reduce(Flow.NONE, Flow::plus);
            StageSum sum = new StageSum(byStage.getOrDefault(stage, List.of()), sent, full.keySet());
            calls.add(sum.calls);
            work = work.plus(sum.work);
        }
        Condition condition =
                known.or(conditionOf(nowNanos, readings)).or(full.isEmpty() ? Condition.KEEPING_UP : Condition.PRESSED);
        double fullShare = fullShareOf(full.values(), byWorker.size());
        double events = calls.stream().mapToDouble(Flow::needed).sum();
        return new Workload(
                withoutMoves(work.needed(), events, condition, fullShare > 0),
                work.waiting(),
                events,
                work.done(),
                Math.min(1, fullShare),
                condition);
    }

    /** A worker that has only what no plan can split does not show that the job needs more workers, however far behind it is. */
    private static double fullShareOf(Collection<List<Reading>> full, int workers) {
        double[] shares = full.stream()
                .filter(own -> !own.stream().allMatch(Reading::isIndivisible))
                .mapToDouble(WorkloadMeter::shareOf)
                .toArray();
        return 2 * shares.length > workers ? Arrays.stream(shares).average().orElseThrow() : 0;
    }

    /** A move makes calls dearer for a while. To grow for that would only make more moves, so it counts only if workers are full. */
    private double withoutMoves(double work, double events, Condition condition, boolean isFull) {
        if (condition == Condition.MOVING && !isFull) {
            return Math.min(work, events * settledSecondsPerEvent);
        }
        if (condition != Condition.MOVING && events > 0) {
            settledSecondsPerEvent = work / events;
        }
        return work;
    }

    private Condition conditionOf(long nowNanos, List<Reading> readings) {
        Map<Epoch, End> earlier = ends;
        ends = new HashMap<>();
        Condition worst = Condition.KEEPING_UP;
        for (Reading reading : readings) {
            RangeStatus status = reading.status();
            if (!reading.isSettled()) {
                worst = worst.or(Condition.MOVING);
            } else if (status.lag() == RangeStatus.UNKNOWN || status.reading() != RangeStatus.Reading.WELL) {
                worst = Condition.BLIND;
            } else {
                End end = earlier.get(status.epoch());
                if (end == null || status.offset() >= end.offset() || status.lag() == 0) {
                    end = new End(status.offset() + status.lag(), nowNanos);
                }
                ends.put(status.epoch(), end);
                worst = reading.isHeld() || nowNanos - end.nanos() > windowNanos ? worst.or(Condition.BEHIND) : worst;
            }
        }
        return worst;
    }

    /** While state arrives, a worker waits for it however few ranges it has. */
    private static boolean isFull(List<Reading> own) {
        long waiting = demandsOf(own.stream().filter(Reading::waitsForItsWorker).toList()).stream()
                .mapToLong(Demand::backlog)
                .sum();
        return own.stream().allMatch(Reading::isSettled) && Overloads.isBacklog(waiting, demandsOf(own));
    }

    private static double shareOf(List<Reading> readings) {
        return demandsOf(readings).stream().mapToDouble(Demand::shareOfTime).sum();
    }

    private static List<Demand> demandsOf(List<Reading> readings) {
        return readings.stream().flatMap(reading -> reading.demand().stream()).toList();
    }

    /** One stage's calls, and the work that they are. */
    private static final class StageSum {
        private Flow calls = Flow.NONE;
        private Flow work = Flow.NONE;

        StageSum(List<Reading> readings, Flow sent, Set<Term> full) {
            for (Reading reading : readings) {
                reading.demand()
                        .filter(demand -> demand.allCallsPerMinute() > 0 && !reading.isBlocked())
                        .ifPresent(demand -> {
                            boolean counts = reading.waitsForItsWorker() && full.contains(reading.worker());
                            Flow own = new Flow(
                                    demand.allCallsPerMinute() / 60.0,
                                    demand.arrivalsPerMinute() / 60.0,
                                    counts ? demand.backlog() : 0);
                            addRange(reading, demand, own.behind(sent));
                        });
            }
        }

        private void addRange(Reading reading, Demand demand, Flow all) {
            if (reading.isIndivisible()) {
                addUndivided(all, demand.shareOfTime());
                return;
            }
            double otherCalls = demand.allCallsPerMinute();
            for (Demand.HotKey key : demand.hotKeys()) {
                otherCalls -= key.callsPerMinute();
                Flow ofKey = all.times((double) key.callsPerMinute() / demand.allCallsPerMinute());
                addUndivided(ofKey, ofKey.done() * key.nanosPerCall() / 1e9);
            }
            Flow others = all.times(otherCalls / demand.allCallsPerMinute());
            calls = calls.plus(others);
            work = work.plus(others.times(demand.nanosPerCall() / 1e9));
        }

        /** It asks for one worker at most, which then has no room to spare. */
        private void addUndivided(Flow own, double share) {
            Flow possible = own.onOneWorker(share);
            double needed = own.done() == 0 ? 0 : share * possible.needed() / own.done();
            calls = calls.plus(possible);
            work = work.plus(new Flow(share, Math.min(needed, LoadPolicy.BUSY_SHARE), 0));
        }
    }
}
