package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.schema.KeyFieldChecks;
import dev.tidewater.engine.storage.schema.Trust;
import dev.tidewater.engine.time.JobClock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One term's copies of all the job's broadcast tables. A spare keeps them too, so that a move does not wait for a load. */
public final class BroadcastCopies {
    private final Map<BroadcastTable<?, ?>, TableCopy<?, ?>> copies = new LinkedHashMap<>();
    private final Map<String, Problem> unreadFields = new TreeMap<>();
    private final Job job;

    /** @param wake is run when a range that waits may go on */
    public BroadcastCopies(Job job, Trust trust, Ports ports, JobClock clock, Runnable wake) {
        this.job = job;
        for (BroadcastTable<?, ?> table : job.broadcastTables()) {
            boolean isShownToDryCalls = job.stages().stream()
                    .anyMatch(stage ->
                            showsDryCalls(stage) && stage.broadcastTables().contains(table));
            copies.put(table, new TableCopy<>(withCheckedKeys(table, trust), isShownToDryCalls, ports, clock, wake));
        }
    }

    private <K, V> BroadcastTable<K, V> withCheckedKeys(BroadcastTable<K, V> table, Trust trust) {
        boolean waits = job.stages().stream()
                .filter(stage -> stage.broadcastTables().contains(table))
                .allMatch(stage -> trust.keyFieldChecks().contains(KeyFieldChecks.placeOf(stage, table)));
        Consumer<String> onMerged = field -> unreadFields.computeIfAbsent(
                table.topic(),
                topic -> InputProblem.KEY_FIELD_UNREAD.of(
                        topic, "reads keys of " + topic + " that have " + KeyFieldChecks.describe(field, false)));
        return new BroadcastTable<>(
                table.topic(), new TableKeys<>(table.keyCodec(), waits, onMerged), table.valueCodec());
    }

    public void start() {
        copies.values().forEach(TableCopy::start);
    }

    /** Whether a range that came here would have to wait until a table has been read. */
    public boolean areLoading() {
        return copies.values().stream().anyMatch(TableCopy::isReadingItsHistory);
    }

    /** For a range that begins now. Null if its stage reads no broadcast table. */
    public @Nullable BroadcastGate newGate(Stage<?, ?> stage, long nowNanos) {
        List<TableCopy<?, ?>> read = readBy(stage);
        return read.isEmpty() ? null : new BroadcastGate(read, nowNanos);
    }

    /** Those that a stage reads, and those of the stages that it sends to, directly or through others. */
    List<TableCopy<?, ?>> onTheWayOf(Stage<?, ?> stage) {
        return Stream.concat(
                        readBy(stage).stream(),
                        job.stages().stream()
                                .filter(next -> job.sendersTo(next).contains(stage))
                                .flatMap(next -> onTheWayOf(next).stream()))
                .distinct()
                .toList();
    }

    List<TableCopy<?, ?>> readBy(Stage<?, ?> stage) {
        return stage.broadcastTables().stream()
                .<TableCopy<?, ?>>map(copies::get)
                .toList();
    }

    @SuppressWarnings("unchecked") // Each copy is kept under its own table.
    <K, V> TableCopy<K, V> of(BroadcastTable<K, V> table, Stage<?, ?> stage, Consumer<RuntimeException> onRefusal) {
        TableCopy<K, V> copy = (TableCopy<K, V>) copies.get(table);
        if (copy == null || !stage.broadcastTables().contains(table)) {
            throw refuseUnnamed(table, stage, onRefusal);
        }
        return copy;
    }

    static RuntimeException refuseUnnamed(
            BroadcastTable<?, ?> table, Stage<?, ?> stage, Consumer<RuntimeException> onRefusal) {
        RuntimeException refusal = new IllegalStateException("stage " + stage.name() + " looks at the broadcast table "
                + table.topic() + ", but does not name that very object in readingBroadcast(...)");
        onRefusal.accept(refusal);
        return refusal;
    }

    /** For one source of a range that begins now. Null unless its stage's dry calls look at a broadcast table. */
    public @Nullable DryCallGate newDryCallGate(Stage<?, ?> stage, LongSupplier nanos) {
        BroadcastGate gate = showsDryCalls(stage) ? newGate(stage, nanos.getAsLong()) : null;
        return gate == null ? null : new DryCallGate(gate, nanos);
    }

    /** Without dead letters, a record that a table rejects waits until the table accepts it, and its time must then count. */
    static boolean showsDryCalls(Stage<?, ?> stage) {
        return stage.eventTime() != null && stage.deadLetterTopic() != null;
    }

    public List<Problem> problems() {
        return Stream.concat(copies.values().stream().flatMap(TableCopy::problems), unreadFields.values().stream())
                .toList();
    }
}
