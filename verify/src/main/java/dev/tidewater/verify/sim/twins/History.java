package dev.tidewater.verify.sim.twins;

import dev.tidewater.engine.port.Partition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** What happened to one twin's inputs, beyond what the script says. It holds nothing that the job has said. */
final class History {
    private final Gaps gaps = new Gaps();
    private final Map<String, NavigableMap<Long, Integer>> growths = new HashMap<>();
    private final Map<Partition, List<Long>> arrivalsByOffset = new HashMap<>();
    private final List<Disturbance> disturbances = new ArrayList<>();
    private final NavigableSet<Long> leapMillis = new TreeSet<>();
    private long raisedAndCaughtUpMillis = Long.MAX_VALUE;

    /** From when on a job whose level was raised must be as exact as any other. */
    long raisedAndCaughtUpMillis() {
        return raisedAndCaughtUpMillis;
    }

    void noteRaisedAndCaughtUp(long millis) {
        raisedAndCaughtUpMillis = millis;
    }

    void noteClockJump(long millis) {
        leapMillis.add(millis);
    }

    /** A node that starts may bring a later time than the others have, or learn of one from stored data and go past it. */
    void noteNodeStart(long millis) {
        if (!leapMillis.isEmpty()) {
            leapMillis.add(millis);
        }
    }

    /** Whether the job's clock may have leapt between two moments. */
    boolean mayHaveLeapt(long fromMillis, long untilMillis) {
        Long next = leapMillis.ceiling(fromMillis);
        return next != null && next <= untilMillis;
    }

    Gaps gaps() {
        return gaps;
    }

    List<Disturbance> disturbances() {
        return disturbances;
    }

    /** The number of partitions for the records that arrive after each moment. */
    NavigableMap<Long, Integer> growthsOf(String topic) {
        return growths.computeIfAbsent(topic, _ -> new TreeMap<>());
    }

    void noteArrival(Partition partition, long millis) {
        arrivalsByOffset.computeIfAbsent(partition, _ -> new ArrayList<>()).add(millis);
    }

    /** When the oldest record of some topics arrived that is not before these offsets, or else a given time. */
    long oldestArrivalFrom(Map<Partition, Long> offsets, List<String> topics, long otherwiseMillis) {
        long oldestMillis = otherwiseMillis;
        for (Map.Entry<Partition, List<Long>> entry : arrivalsByOffset.entrySet()) {
            int offset = Math.toIntExact(offsets.getOrDefault(entry.getKey(), 0L));
            if (topics.contains(entry.getKey().topic())
                    && offset < entry.getValue().size()) {
                oldestMillis = Math.min(oldestMillis, entry.getValue().get(offset));
            }
        }
        return oldestMillis;
    }
}
