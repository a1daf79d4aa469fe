package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.Poisoned;
import dev.tidewater.verify.sim.world.Violation;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A skip takes out exactly what it names, once, and only when it is confirmed. Every other event and timer of the {@link Poisoned}
 * job gives its result once, on state that no skipped call has touched.
 */
public final class SkipChecker {
    private record Place(int partition, long offset) {}

    private record Poison(String key, String event) {}

    /** Each result that is still to come, with the poison events of its key that lie before it. */
    private final Map<String, List<String>> expected = new TreeMap<>();

    private final Map<String, Long> counts = new HashMap<>();
    private final Map<Place, Poison> poisons = new LinkedHashMap<>();
    private final Map<String, String> badTimers = new HashMap<>();
    private final Set<String> confirmed = new HashSet<>();
    private final Set<String> deadLettersDue = new TreeSet<>();

    public void onSent(String key, Poisoned.Kind kind, long id, CallSite site, long millis) {
        String event = kind + " " + id;
        if (kind == Poisoned.Kind.POISON || kind == Poisoned.Kind.LETHAL) {
            poisons.put(new Place(site.partition().index(), site.offset()), new Poison(key, event));
            expectDeadLetter(event);
            return;
        }
        List<String> before = poisons.values().stream()
                .filter(poison -> poison.key().equals(key))
                .map(Poison::event)
                .toList();
        expected.put(event + " is number " + counts.merge(key, 1L, Long::sum), before);
        if (kind == Poisoned.Kind.BOMB) {
            expected.put("good " + id, before);
            expectDeadLetter("bad " + id);
            Timer bad = new Timer(Timer.Domain.PROCESSING_TIME, millis, "bad " + id);
            byte[] name = new KeyedTimer(Codecs.STRING.encode(key), bad).name();
            badTimers.put(CallSite.ofTimer(site.stage(), site.partition(), name).timer(), bad.tag());
        }
    }

    /** The event or the tag of the timer, if that is one which fails. */
    public Optional<String> poisonAt(CallSite site) {
        return site.isTimer()
                ? Optional.ofNullable(badTimers.get(site.timer()))
                : Optional.ofNullable(poisons.get(new Place(site.partition().index(), site.offset())))
                        .map(Poison::event);
    }

    /** The operator sends those with an even number to the dead letters, and drops the others. */
    public static boolean isForDeadLetters(String poison) {
        return Long.parseLong(poison.split(" ", 2)[1]) % 2 == 0;
    }

    public void onConfirming(String poison) {
        confirmed.add(poison);
    }

    public void check(Partition partition, Entry entry) {
        if (partition.topic().equals(Poisoned.RESULTS.topic())) {
            List<String> before = expected.remove(text(entry.value()));
            if (before == null) {
                throw new Violation("P1", "'" + text(entry.value()) + "' is wrong, or has come twice");
            }
            before.forEach(this::requireConfirmed);
        } else if (partition.topic().equals(Ledger.DEAD_LETTERS)) {
            String poison = entry.value() != null
                    ? text(entry.value())
                    : entry.headers().toString().replaceAll(".*(bad \\d+).*", "$1");
            requireConfirmed(poison);
            if (!deadLettersDue.remove(poison)) {
                throw new Violation("P1", "the dead letter for '" + poison + "' was not asked for, or has come twice");
            }
        }
    }

    public void requireNoLethalCall(boolean called) {
        if (called) {
            throw new Violation(
                    "P1", "the job's code was run for a record that had been skipped before its worker began");
        }
    }

    public Optional<String> missing() {
        return Stream.concat(expected.keySet().stream(), deadLettersDue.stream())
                .findFirst()
                .map(result -> "nothing has come for '" + result + "'");
    }

    private void expectDeadLetter(String poison) {
        if (isForDeadLetters(poison)) {
            deadLettersDue.add(poison);
        }
    }

    private void requireConfirmed(String poison) {
        if (!confirmed.contains(poison)) {
            throw new Violation("P1", "'" + poison + "' was skipped, but nobody had confirmed that");
        }
    }

    private static String text(byte @Nullable [] bytes) {
        return new String(Objects.requireNonNull(bytes), StandardCharsets.UTF_8);
    }
}
