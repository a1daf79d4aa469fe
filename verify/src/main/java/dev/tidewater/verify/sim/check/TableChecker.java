package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Output;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each use is joined once, with its key's latest row. A key's changes come out once each, in the order in which they were sent. */
public final class TableChecker implements SimPartition.Observer {
    public static final Output<String, String> JOINED = Output.appends("joined", Codecs.STRING, Codecs.STRING);
    public static final Output<String, String> CHANGES = Output.appends("changes", Codecs.STRING, Codecs.STRING);
    public static final String NO_ROW = "none";

    private final Map<String, Optional<String>> rows = new HashMap<>();
    private final Map<String, Deque<String>> owedJoins = new TreeMap<>();
    private final Map<String, Deque<String>> owedChanges = new TreeMap<>();

    public void onChange(String key, Optional<String> row) {
        rows.put(key, row);
        owedChanges.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(row.orElse(NO_ROW));
    }

    /** The key's row must not change until this use has been joined. */
    public void onUse(String key, String use) {
        owedJoins
                .computeIfAbsent(key, _ -> new ArrayDeque<>())
                .add(use + " " + rowOf(key).orElse(NO_ROW));
    }

    public Optional<String> rowOf(String key) {
        return rows.getOrDefault(key, Optional.empty());
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        if (partition.topic().equals(JOINED.topic())) {
            check(owedJoins, partition, entry);
        } else if (partition.topic().equals(CHANGES.topic())) {
            check(owedChanges, partition, entry);
        }
    }

    public Optional<String> missingResult(boolean withChanges) {
        return Stream.concat(
                        owedJoins.entrySet().stream(),
                        owedChanges.entrySet().stream().filter(_ -> withChanges))
                .filter(owed -> !owed.getValue().isEmpty())
                .findFirst()
                .map(owed -> owed.getKey() + " lacks " + owed.getValue().getFirst());
    }

    private static void check(Map<String, Deque<String>> owed, Partition partition, Entry entry) {
        String key = textOf(entry.key());
        String found = textOf(entry.value());
        String expected = owed.getOrDefault(key, new ArrayDeque<>()).poll();
        if (!found.equals(expected)) {
            throw new Violation(
                    "P1", partition + " has '" + found + "' for " + key + ", instead of '" + expected + "'");
        }
    }

    private static String textOf(byte @Nullable [] bytes) {
        return Codecs.STRING.decode(Objects.requireNonNull(bytes), 0, bytes.length);
    }
}
