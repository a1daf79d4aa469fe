package dev.tidewater.verify.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Header;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.Spellings;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * P1 and P2 for the {@link Spellings} job. All spellings of a key share one count and one tombstone. Each record counts once, in the
 * order of its spelling, and a bad one is a dead letter with its sender's bytes and its own place.
 */
public final class SpellingsChecker implements SimPartition.Observer {
    private record Sent(String spelling, boolean isTombstone) {}

    private final Map<String, Sent> uncounted = new TreeMap<>();
    private final Map<String, Deque<String>> placesBySpelling = new HashMap<>();
    private final Map<String, String> unrejected = new TreeMap<>();
    private final Map<String, Long> counts = new HashMap<>();

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        String topic = partition.topic();
        if (topic.equals(Spellings.INPUT)) {
            onSent(Spellings.placeOf(partition.index(), offset), entry);
        } else if (topic.equals(Spellings.COUNTS.topic())) {
            onCounted(keyOf(entry), new String(Objects.requireNonNull(entry.value()), UTF_8));
        } else if (topic.equals(Spellings.REJECTS)) {
            String place = Spellings.placeOf(
                    Integer.parseInt(headerOf(entry, "partition")), Long.parseLong(headerOf(entry, "offset")));
            if (!keyOf(entry).equals(unrejected.remove(place)) || !isBad(entry)) {
                throw new Violation("P1", "the dead letter of " + keyOf(entry) + " is not the bad record at " + place);
            }
        }
    }

    public Optional<String> missing() {
        return uncounted.keySet().stream()
                .findFirst()
                .or(() -> unrejected.keySet().stream().findFirst())
                .map(place -> "the record at " + place + " has no result");
    }

    private void onSent(String place, Entry entry) {
        if (isBad(entry)) {
            unrejected.put(place, keyOf(entry));
            return;
        }
        uncounted.put(place, new Sent(keyOf(entry), entry.value() == null));
        placesBySpelling.computeIfAbsent(keyOf(entry), _ -> new ArrayDeque<>()).add(place);
    }

    private void onCounted(String key, String result) {
        String place = result.substring(result.indexOf(' ') + 1);
        Sent sent = uncounted.remove(place);
        if (sent == null || !sent.spelling().toLowerCase(Locale.ROOT).equals(key)) {
            throw new Violation("P1", key + " has the result " + result + ", for which no record waits");
        }
        if (!Objects.requireNonNull(placesBySpelling.get(sent.spelling()))
                .remove()
                .equals(place)) {
            throw new Violation("P2", "the record at " + place + " has overtaken one of " + sent.spelling());
        }
        long count = sent.isTombstone() ? 0 : counts.getOrDefault(key, 0L) + 1;
        counts.put(key, count);
        if (!result.equals(count + " " + place)) {
            throw new Violation("P1", key + " has the result " + result + ", but its count is " + count);
        }
    }

    private static boolean isBad(Entry entry) {
        byte[] value = entry.value();
        return value != null && new String(value, UTF_8).equals(Spellings.BAD);
    }

    private static String keyOf(Entry entry) {
        return new String(Objects.requireNonNull(entry.key()), UTF_8);
    }

    private static String headerOf(Entry entry, String name) {
        return entry.headers().stream()
                .filter(header -> header.name().equals(name))
                .map(Header::text)
                .findFirst()
                .orElseThrow();
    }
}
