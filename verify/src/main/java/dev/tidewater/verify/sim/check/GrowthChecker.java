package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Coverage;
import dev.tidewater.verify.sim.world.GrowthSituation;
import dev.tidewater.verify.sim.world.Violation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Holds the {@link Tallies} job to its promises while several producers send each key. Each event is counted once, in its producer's order and
 * on top of all earlier state. No window closes without one of its events. A stray is either counted or rejected, and that once.
 */
public final class GrowthChecker implements SimPartition.Observer {
    /** @param isStray whether it was put in a partition at random */
    public record Sent(int id, int producer, String key, long millis, boolean isStray) {}

    private static final class History {
        final Map<Integer, Deque<Integer>> dueByProducer = new TreeMap<>();
        final Map<Long, Long> openWindows = new TreeMap<>();
        long events;
        long results;
    }

    private final Tallies.Shape shape;
    private final Coverage coverage;
    private final List<Sent> sent = new ArrayList<>();
    private final Map<String, History> histories = new TreeMap<>();
    private final Map<String, Sent> strays = new HashMap<>();
    private final BitSet answered = new BitSet();

    public GrowthChecker(Tallies.Shape shape, Coverage coverage) {
        this.shape = shape;
        this.coverage = coverage;
    }

    public int nextId() {
        return sent.size();
    }

    /** A stray must have a key of its own. */
    public void onSent(Sent event) {
        sent.add(event);
        if (event.isStray()) {
            strays.put(event.key(), event);
            return;
        }
        History history = histories.computeIfAbsent(event.key(), _ -> new History());
        history.dueByProducer
                .computeIfAbsent(event.producer(), _ -> new ArrayDeque<>())
                .add(event.id());
        if (shape.isTimed()) {
            history.openWindows.merge(shape.windowEnd(event.millis()), 1L, Long::sum);
        }
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        boolean isRejected = partition.topic().equals(Tallies.REJECTS);
        if (!isRejected && !partition.topic().equals(Tallies.RESULTS)) {
            return;
        }
        String key = new String(Objects.requireNonNull(entry.key()), StandardCharsets.UTF_8);
        String result = new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8);
        String what = key + " has '" + result + "' in " + partition;
        Sent stray = strays.get(key);
        if (stray != null) {
            checkStray(stray, isRejected, result, what);
        } else if (isRejected) {
            throw new Violation("P1", what + ", but no event was late or misplaced when it was sent");
        } else {
            check(Objects.requireNonNull(histories.get(key)), result.split(" ", -1), what);
        }
    }

    private void checkStray(Sent stray, boolean isRejected, String result, String what) {
        if (!isRejected && result.startsWith("window")) {
            return;
        }
        if (answered.get(stray.id())) {
            throw new Violation("P1", what + ", but it has been counted or rejected before");
        }
        answered.set(stray.id());
        if (isRejected) {
            coverage.reached(GrowthSituation.STRAY_REJECTED);
        }
    }

    private void check(History history, String[] words, String what) {
        if (words[0].equals("event")) {
            Sent event = sent.get(Integer.parseInt(words[1]));
            Integer due = Objects.requireNonNull(history.dueByProducer.get(event.producer()))
                    .poll();
            if (due == null || due != event.id()) {
                throw new Violation("P1", what + ", but its producer's next event is " + due);
            }
            if (Long.parseLong(words[2]) != ++history.events) {
                throw new Violation("P1", what + ", but that is its event number " + history.events);
            }
            answered.set(event.id());
        } else {
            Long expected = history.openWindows.remove(Long.parseLong(words[1]));
            if (expected == null || !words[2].equals(expected.toString())) {
                throw new Violation("P1", what + ", but its count should be " + expected);
            }
        }
        if (shape.twoStages() && Long.parseLong(words[3]) != ++history.results) {
            throw new Violation("P1", what + ", but that is its result number " + history.results);
        }
    }

    public Optional<String> missingEvent() {
        int id = answered.nextClearBit(0);
        return id < sent.size() ? Optional.of("no result for " + sent.get(id)) : Optional.empty();
    }

    /** Every partition must have had an event after this time. */
    public Optional<String> missingWindow(long millis) {
        return histories.entrySet().stream()
                .filter(key -> key.getValue().openWindows.keySet().stream().anyMatch(end -> end < millis))
                .findFirst()
                .map(key -> key.getKey() + " still has the windows " + key.getValue().openWindows);
    }
}
