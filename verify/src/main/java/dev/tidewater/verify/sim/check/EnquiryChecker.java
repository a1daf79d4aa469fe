package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.Enquiries;
import dev.tidewater.verify.sim.jobs.Lookups.Request;
import dev.tidewater.verify.sim.world.Violation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** P1 and P2 for the {@link Enquiries} job: each key's answers are those of one pass over its events, in order and once each. */
public final class EnquiryChecker {
    private static final class History {
        final Map<Long, String> notes = new HashMap<>();
        final Deque<String> answersDue = new ArrayDeque<>();
        final Map<String, Long> turnsThatAsk = new HashMap<>();
        long turns;
    }

    private final Map<String, History> histories = new TreeMap<>();

    public void onSent(String key, long id) {
        History history = historyOf(key);
        long turn = history.turns++;
        String seen = "";
        if (Enquiries.asksOn(turn)) {
            history.turnsThatAsk.put(Enquiries.callOf(id), turn);
        } else {
            seen = history.notes.getOrDefault(Enquiries.slotReadBy(id), "");
        }
        history.notes.put(Enquiries.slotWrittenBy(id), Enquiries.noteOf(id));
        history.answersDue.add(turn + " " + seen);
    }

    public void check(Partition partition, Entry entry) {
        if (!partition.topic().equals(Enquiries.ANSWERS.topic())) {
            return;
        }
        String key = text(entry.key());
        String due = historyOf(key).answersDue.poll();
        if (!text(entry.value()).equals(due)) {
            throw new Violation("P1", key + " was answered '" + text(entry.value()) + "' when '" + due + "' was due");
        }
    }

    public boolean isDue(Request request) {
        return Objects.equals(historyOf(request.key()).turnsThatAsk.get(request.call()), request.turn());
    }

    public Optional<String> missing() {
        return histories.entrySet().stream()
                .filter(key -> !key.getValue().answersDue.isEmpty())
                .findFirst()
                .map(key -> key.getKey() + " lacks " + key.getValue().answersDue.size() + " answers");
    }

    private History historyOf(String key) {
        return histories.computeIfAbsent(key, _ -> new History());
    }

    private static String text(byte @Nullable [] bytes) {
        return new String(Objects.requireNonNull(bytes), StandardCharsets.UTF_8);
    }
}
