package dev.tidewater.verify.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Header;
import dev.tidewater.api.Output;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.Mirror;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** P1 and P2 for the {@link Mirror} job. The only result that may be left out is a plain upsert that is followed by another. */
public final class MirrorChecker implements SimPartition.Observer {
    private record Result(@Nullable String value, List<Header> headers) {
        static Result of(Entry entry) {
            byte[] value = entry.value();
            return new Result(value == null ? null : new String(value, UTF_8), entry.headers());
        }

        boolean isPlain() {
            return value != null && headers.isEmpty();
        }
    }

    private final Map<String, Deque<Long>> stamps = new HashMap<>();
    private final Map<String, Long> counts = new HashMap<>();
    private final Map<String, Deque<Result>> due = new TreeMap<>();

    /** To be called just before a change is sent, since an observer is not told its timestamp. */
    public void onSending(String key, long stampMillis) {
        stamps.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(stampMillis);
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        String topic = partition.topic();
        if (topic.equals(Mirror.INPUT)) {
            expectResultsOf(partition, offset, entry);
        } else if (topic.equals(Mirror.ROWS.topic()) || topic.equals(Mirror.ORIGINS.topic())) {
            requireNext(topic, keyOf(entry), Result.of(entry));
        }
    }

    public Optional<String> missing() {
        return due.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .findFirst()
                .map(entry -> entry.getKey() + " lacks " + entry.getValue().getFirst());
    }

    private void expectResultsOf(Partition partition, long offset, Entry change) {
        String key = keyOf(change);
        String origin = Mirror.origin(counts.merge(key, 1L, Long::sum), Mirror.INPUT, partition.index(), offset);
        long stampMillis = Objects.requireNonNull(stamps.get(key)).removeFirst();
        Header time = new Header(Output.EVENT_TIME_HEADER, Long.toString(stampMillis));
        dueIn(Mirror.ROWS.topic(), key).add(Result.of(change));
        dueIn(Mirror.ORIGINS.topic(), key).add(new Result(origin, List.of(time)));
    }

    private void requireNext(String topic, String key, Result seen) {
        Deque<Result> results = dueIn(topic, key);
        Result next = results.poll();
        while (next != null && !next.equals(seen) && next.isPlain() && seen.isPlain()) {
            next = results.poll();
        }
        if (!seen.equals(next)) {
            throw new Violation("P1", topic + " has " + seen + " for " + key + ", whose next result is " + next);
        }
    }

    private Deque<Result> dueIn(String topic, String key) {
        return due.computeIfAbsent(key + " in " + topic, _ -> new ArrayDeque<>());
    }

    private static String keyOf(Entry entry) {
        return new String(Objects.requireNonNull(entry.key()), UTF_8);
    }
}
