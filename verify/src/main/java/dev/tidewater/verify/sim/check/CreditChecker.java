package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.Credits;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** P19 for the {@link Credits} job: a key's lines are those of one pass over its events and timers, with each mend where its cell was as read. */
public final class CreditChecker {
    private record Change(String cell, Optional<Long> read, Optional<Long> written) {}

    private final Map<String, Deque<Long>> eventsDue = new TreeMap<>();
    private final Set<String> timersDue = new TreeSet<>();
    private final Map<String, Map<String, Long>> cellsByKey = new HashMap<>();
    private final Map<String, Change> changes = new TreeMap<>();
    private final Set<String> published = new HashSet<>();

    public void onSent(String key, long id) {
        eventsDue.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(id);
    }

    public void onMend(String id, String cell, Optional<Long> read, Optional<Long> written) {
        changes.put(id, new Change(cell, read, written));
    }

    public void check(Partition partition, Entry entry) {
        if (!partition.topic().equals(Credits.LINES.topic())) {
            return;
        }
        String key = text(entry.key());
        String[] line = text(entry.value()).split(";", -1);
        Map<String, Long> cells = cellsByKey.computeIfAbsent(key, _ -> new TreeMap<>());
        Change change = changes.get(line[0]);
        if (change != null) {
            applyMend(line[0], change, cells);
        } else if (timersDue.remove(line[0])) {
            advance(cells, Credits.BALANCE.name());
        } else {
            applyEvent(key, line[0], cells);
        }
        if (!line[1].equals(cells.toString())) {
            throw new Violation("P19", "after " + line[0] + ", " + key + " has " + line[1] + " and not " + cells);
        }
    }

    public Optional<String> missing(Predicate<String> wasMade) {
        return eventsDue.entrySet().stream()
                .filter(key -> !key.getValue().isEmpty())
                .map(key -> key.getKey() + " lacks the lines of " + key.getValue())
                .findFirst()
                .or(() -> timersDue.stream().findFirst().map(timer -> "timer " + timer + " has not fired"))
                .or(() -> changes.keySet().stream()
                        .filter(id -> wasMade.test(id) != published.contains(id))
                        .findFirst()
                        .map(id -> "the verdict on mend " + id + " and the output disagree"));
    }

    private void applyMend(String id, Change change, Map<String, Long> cells) {
        if (!published.add(id)) {
            throw new Violation("P19", "mend " + id + " was made twice");
        }
        if (!change.read().equals(Optional.ofNullable(cells.get(change.cell())))) {
            throw new Violation("P19", "mend " + id + ", " + change + ", was made to " + cells);
        }
        cells.compute(change.cell(), (_, _) -> change.written().orElse(null));
    }

    private void applyEvent(String key, String name, Map<String, Long> cells) {
        Long due = eventsDue.getOrDefault(key, new ArrayDeque<>()).poll();
        if (due == null || !name.equals(due.toString())) {
            throw new Violation("P1", key + " has a line for " + name + " when " + due + " was due");
        }
        advance(cells, Credits.BALANCE.name());
        advance(cells, Credits.LEASED.name());
        advance(cells, Credits.cellOfSlot(due % Credits.SLOT_COUNT));
        if (Credits.setsTimer(due)) {
            timersDue.add(Credits.TIMER + due);
        }
    }

    private static void advance(Map<String, Long> cells, String name) {
        cells.put(name, Credits.next(cells.getOrDefault(name, 0L)));
    }

    private static String text(byte @Nullable [] bytes) {
        return Codecs.STRING.decode(Objects.requireNonNull(bytes), 0, bytes.length);
    }
}
