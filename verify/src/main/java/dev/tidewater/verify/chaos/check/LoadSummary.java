package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Says how busy the cores were, and with what, so that a starved run can be told from a slow engine. It excuses nothing. */
record LoadSummary(List<Entry.Load> loads, List<Entry.Missed> misses) {
    List<String> lines() {
        List<String> lines = new ArrayList<>();
        between(0, Long.MAX_VALUE).ifPresent(text -> lines.add("Over the whole run, " + text));
        for (Entry.Missed miss : misses) {
            between(miss.startNanos(), miss.endNanos())
                    .ifPresent(text -> lines.add("While it waited in vain until " + miss.goal() + ", " + text));
        }
        return lines;
    }

    private Optional<String> between(long startNanos, long endNanos) {
        List<Entry.Load> within = loads.stream()
                .filter(load -> startNanos <= load.nanos() && load.nanos() <= endNanos)
                .toList();
        if (within.isEmpty() || within.getLast().ticks() == within.getFirst().ticks()) {
            return Optional.empty();
        }
        Entry.Load first = within.getFirst();
        Entry.Load last = within.getLast();
        long ticks = last.ticks() - first.ticks();
        long busy = 100 * (last.busyTicks() - first.busyTicks()) / ticks;
        long own = Math.clamp(100 * (last.ownTicks() - first.ownTicks()) / ticks, 0, busy);
        return Optional.of("%d cores were %d%% busy: %d%% with this run, and %d%% with other work"
                .formatted(last.cores(), busy, own, busy - own));
    }
}
