package dev.tidewater.verify.sim.twins;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The times at which no node of a twin may have watched its inputs, so that only timestamps say in what order records arrived. */
final class Gaps {
    /** A node that watches may still take 0.4 s to see an arrival, and an order has two of those. */
    private static final long MARGIN_MILLIS = 800;

    record Gap(long fromMillis, long untilMillis) {}

    private final NavigableMap<Long, Gap> byStart = new TreeMap<>();

    void add(long fromMillis, long untilMillis) {
        Gap gap = new Gap(fromMillis - MARGIN_MILLIS, untilMillis + MARGIN_MILLIS);
        Map.Entry<Long, Gap> entry = byStart.floorEntry(gap.untilMillis());
        while (entry != null && entry.getValue().untilMillis() >= gap.fromMillis()) {
            byStart.remove(entry.getKey());
            gap = new Gap(
                    Math.min(gap.fromMillis(), entry.getKey()),
                    Math.max(gap.untilMillis(), entry.getValue().untilMillis()));
            entry = byStart.floorEntry(gap.untilMillis());
        }
        byStart.put(gap.fromMillis(), gap);
    }

    @Override
    public String toString() {
        return byStart.values().toString();
    }

    Optional<Gap> around(Sent sent) {
        return Optional.ofNullable(byStart.floorEntry(sent.arrivalMillis()))
                .map(Map.Entry::getValue)
                .filter(gap -> gap.untilMillis() >= sent.arrivalMillis());
    }
}
