package dev.tidewater.engine.controller.status;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Gap;
import dev.tidewater.engine.protocol.Histogram;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.Observation.EndToEnd;
import dev.tidewater.engine.protocol.Observation.Sample;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Vitals;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Adds workers' vitals up into the job's, and keeps a quarter of an hour by the second and a day by the minute. */
final class Trends {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final int SECONDS_KEPT = 15 * 60;
    private static final int MINUTES_KEPT = 24 * 60;
    private static final int SECONDS_PER_MINUTE = 60;
    private static final int REJECTS_KEPT = 50;
    private static final int HOT_KEYS_SHOWN = 20;

    /** Vitals do not come in step with samples, so the last ones stand until they are plainly overdue. */
    private static final long FRESH_NANOS = Duration.ofMillis(2500).toNanos();

    private record Heard(Vitals vitals, long nanos) {}

    private final LeaderContext context;
    private final HeartbeatTracker heartbeats;
    private final RangeProgress ranges;
    private final Map<Term, Heard> latest = new TreeMap<>();
    private final Histogram latency = new Histogram();
    private final Deque<Vitals.Reject> rejects = new ArrayDeque<>();
    private final Deque<Sample> seconds = new ArrayDeque<>();
    private final Deque<Sample> minutes = new ArrayDeque<>();
    private final List<Sample> thisMinute = new ArrayList<>();
    private List<Observation.StagePace> stages = List.of();

    Trends(LeaderContext context, HeartbeatTracker heartbeats, RangeProgress ranges) {
        this.context = context;
        this.heartbeats = heartbeats;
        this.ranges = ranges;
    }

    void start() {
        context.ports().loop().schedule(PERIOD, () -> {
            takeSample();
            start();
        });
    }

    void onVitals(Term term, Vitals vitals) {
        latest.put(term, new Heard(vitals, context.nanos()));
        latency.add(vitals.latency());
        vitals.rejects().forEach(reject -> keep(rejects, reject, REJECTS_KEPT));
    }

    /** @param lastMillis how far back samples are wanted */
    Observation observe(JobStatus status, List<Observation.Move> moves, long lastMillis) {
        long now = context.ports().loop().wallMillis();
        return new Observation(
                now,
                status,
                moves,
                latest.entrySet().stream()
                        .map(heard -> paceOf(heard.getKey(), heard.getValue().vitals()))
                        .toList(),
                status.hotKeys(),
                List.copyOf(rejects.reversed()),
                after(now - lastMillis, seconds),
                after(now - lastMillis, minutes),
                stages);
    }

    /** For a few seconds after a move, both owners name a key. */
    List<Vitals.HotKey> hotKeys() {
        Set<Map.Entry<Integer, String>> seen = new HashSet<>();
        return latest.values().stream()
                .flatMap(heard -> heard.vitals().hotKeys().stream())
                .sorted(Comparator.comparingLong(Vitals.HotKey::eventsPerSecond).reversed())
                .filter(hot -> seen.add(Map.entry(hot.range().partition(), Arrays.toString(hot.key()))))
                .limit(HOT_KEYS_SHOWN)
                .toList();
    }

    List<Gap> gaps() {
        Map<String, Gap> byTopic = new TreeMap<>();
        latest.values()
                .forEach(heard -> heard.vitals().gaps().forEach(gap -> byTopic.merge(gap.topic(), gap, Gap::orLater)));
        return List.copyOf(byTopic.values());
    }

    private void takeSample() {
        latest.entrySet()
                .removeIf(heard -> context.nanos() - heard.getValue().nanos() > FRESH_NANOS
                        || !heartbeats.isAlive(heard.getKey()));
        List<Vitals> all = latest.values().stream().map(Heard::vitals).toList();
        // A second in which nobody's vitals happened to arrive is not a second with no results.
        if (all.stream().anyMatch(vitals -> vitals.eventsPerSecond() > 0)
                && latency.counts().total() == 0) {
            all.forEach(vitals -> latency.add(vitals.latency()));
        }
        Histogram.Counts waits = latency.drain();
        RangeProgress.Backlog backlog = ranges.sample();
        long behindMillis = Math.max(most(all, Vitals::behindMillis), backlog.waitedMillis());
        StagePaces paces = new StagePaces(context.job(), all);
        stages = paces.stages();
        Sample sample = new Sample(
                context.ports().loop().wallMillis(),
                (int) context.state().members().stream()
                        .filter(member -> member.role() == JobStatus.Role.ACTIVE && heartbeats.isAlive(member.term()))
                        .count(),
                all.stream().mapToLong(Vitals::eventsPerSecond).sum(),
                all.stream().mapToLong(Vitals::movedBytesPerSecond).sum(),
                backlog.lag(),
                behindMillis == 0 && backlog.lag() == RangeStatus.UNKNOWN ? RangeStatus.UNKNOWN : behindMillis,
                waits.percentileMillis(50),
                waits.percentileMillis(99),
                paces.endToEnd());
        keep(seconds, sample, SECONDS_KEPT);
        thisMinute.add(sample);
        if (thisMinute.size() == SECONDS_PER_MINUTE) {
            keep(minutes, summary(thisMinute), MINUTES_KEPT);
            thisMinute.clear();
        }
    }

    private static Observation.Pace paceOf(Term term, Vitals vitals) {
        return new Observation.Pace(
                term,
                vitals.eventsPerSecond(),
                vitals.behindMillis(),
                vitals.latency().percentileMillis(99));
    }

    private static Sample summary(List<Sample> samples) {
        List<EndToEnd> known =
                samples.stream().flatMap(sample -> sample.endToEnd().stream()).toList();
        return new Sample(
                samples.getLast().wallMillis(),
                samples.getLast().workers(),
                samples.stream().mapToLong(Sample::eventsPerSecond).sum() / samples.size(),
                samples.stream().mapToLong(Sample::movedBytesPerSecond).sum() / samples.size(),
                most(samples, Sample::lag),
                most(samples, Sample::behindMillis),
                most(samples, Sample::p50Millis),
                most(samples, Sample::p99Millis),
                known.isEmpty()
                        ? Optional.empty()
                        : Optional.of(new EndToEnd(
                                known.stream()
                                                .mapToLong(EndToEnd::eventsPerSecond)
                                                .sum()
                                        / known.size(),
                                most(known, EndToEnd::p50Millis),
                                most(known, EndToEnd::p99Millis))));
    }

    private static <T> long most(List<T> items, ToLongFunction<T> figure) {
        return items.stream().mapToLong(figure).max().orElse(0);
    }

    private static List<Sample> after(long millis, Deque<Sample> samples) {
        return samples.stream().filter(sample -> sample.wallMillis() > millis).toList();
    }

    private static <T> void keep(Deque<T> items, T item, int most) {
        items.addLast(item);
        if (items.size() > most) {
            items.removeFirst();
        }
    }
}
