package dev.tidewater.verify.sim.jobs;

import dev.tidewater.engine.port.Partition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the {@link Alarms} job must publish, worked out from its inputs in one pass, with none of the engine's code. */
public final class AlarmOracle {
    private record Pending(long atMillis, String tag, String key) {}

    /** One input partition. */
    private static final class Clock {
        final TreeSet<Pending> timers = new TreeSet<>(Comparator.comparingLong(Pending::atMillis)
                .thenComparing(Pending::tag)
                .thenComparing(Pending::key));
        long watermark = Long.MIN_VALUE;
    }

    private final Alarms.Timing timing;
    private final Map<Partition, Clock> clocks = new HashMap<>();
    private final Set<Long> late = new HashSet<>();
    private final Map<String, List<String>> diaries = new TreeMap<>();
    private final Map<String, List<String>> reminders = new TreeMap<>();
    private final Map<String, TreeMap<Long, Long>> windows = new TreeMap<>();

    /** @param foundLate the events that the job took to be late, which counts only where idleness leaves that open */
    public AlarmOracle(Alarms.Timing timing, List<Alarms.Sent> log, Set<Long> foundLate) {
        this.timing = timing;
        for (Alarms.Sent sent : log) {
            Clock clock = clocks.computeIfAbsent(sent.partition(), _ -> new Clock());
            Alarms.Call call = sent.call();
            boolean mayBeLate = timing.idleMillis() > 0 && call.millis() < sent.wallMillis() - timing.latenessMillis();
            if (call.millis() <= clock.watermark || (mayBeLate && foundLate.contains(call.id()))) {
                late.add(call.id());
            } else {
                apply(sent, clock);
            }
            clock.watermark = Math.max(clock.watermark, call.millis() - timing.latenessMillis() - 1);
            fire(clock);
        }
        if (timing.idleMillis() > 0) {
            for (Clock clock : clocks.values()) {
                clock.watermark = Long.MAX_VALUE;
                fire(clock);
            }
        }
    }

    public Set<Long> late() {
        return late;
    }

    /** By key, in order, without their numbers. */
    public Map<String, List<String>> diaries() {
        return diaries;
    }

    public Map<String, List<String>> reminders() {
        return reminders;
    }

    /** By group, in order: those that the watermark of every partition has passed. */
    public Map<String, List<String>> windows() {
        Map<String, List<String>> closed = new TreeMap<>();
        windows.forEach((group, sums) ->
                sums.headMap(lowestWatermark(), true).forEach((end, sum) -> add(closed, group, end + " " + sum)));
        return closed;
    }

    public Map<String, List<String>> totals() {
        Map<Long, Long> sums = new TreeMap<>();
        windows.values()
                .forEach(ofGroup -> ofGroup.headMap(lowestWatermark(), true)
                        .forEach((end, sum) -> sums.merge(end, sum, Long::sum)));
        Map<String, List<String>> totals = new TreeMap<>();
        sums.forEach((end, sum) -> add(totals, end.toString(), end + " " + sum));
        return totals;
    }

    private void apply(Alarms.Sent sent, Clock clock) {
        Alarms.Call call = sent.call();
        windows.computeIfAbsent(call.group(), _ -> new TreeMap<>())
                .merge(timing.windowEnd(call.millis()), call.id(), Long::sum);
        if (sent.partition().topic().equals(Alarms.CALLS)) {
            add(diaries, sent.key(), "call " + call.id());
            Pending timer = new Pending(call.dueMillis(), call.tag(), sent.key());
            switch (call.wish()) {
                case NOTHING -> {}
                case SET -> clock.timers.add(timer);
                case CANCEL -> clock.timers.remove(timer);
                case REMIND -> add(reminders, sent.key(), Long.toString(call.id()));
            }
        }
    }

    private void fire(Clock clock) {
        while (!clock.timers.isEmpty() && clock.timers.first().atMillis() <= clock.watermark) {
            Pending due = clock.timers.removeFirst();
            add(diaries, due.key(), "timer " + due.atMillis() + " " + due.tag());
            if (due.tag().startsWith(Alarms.SNOOZE)) {
                String tag = due.tag().substring(Alarms.SNOOZE.length());
                clock.timers.add(new Pending(due.atMillis() + Alarms.SNOOZE_MILLIS, tag, due.key()));
            }
        }
    }

    private long lowestWatermark() {
        return clocks.values().stream()
                .mapToLong(clock -> clock.watermark)
                .min()
                .orElse(Long.MIN_VALUE);
    }

    private static void add(Map<String, List<String>> lines, String key, String line) {
        lines.computeIfAbsent(key, _ -> new ArrayList<>()).add(line);
    }
}
