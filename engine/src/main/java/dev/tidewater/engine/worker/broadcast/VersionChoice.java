package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.worker.broadcast.ChangeTime.Reading;
import dev.tidewater.engine.worker.broadcast.PartitionChanges.Cut;
import dev.tidewater.engine.worker.join.JoinOrderException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The earliest and the latest version of a table that a call in a backlog may need. It asks an operator if they give that call different rows. */
final class VersionChoice<K, V> {
    private final TableHistory<K, V> history;
    private final LookupTime time;
    private final String topic;
    private final String stage;
    private final Consumer<RuntimeException> onRefusal;
    private final List<Cut> earliest;
    private final List<Cut> latest;

    VersionChoice(
            TableHistory<K, V> history,
            LookupTime time,
            BroadcastPast.Table recorded,
            String stage,
            Consumer<RuntimeException> onRefusal) {
        boolean byStamps = time.kind() == LookupTime.Kind.STAMPED;
        this.history = history;
        this.time = time;
        this.topic = recorded.topic();
        this.stage = stage;
        this.onRefusal = onRefusal;
        this.earliest = history.versionAt(
                time.millis(),
                switch (time.kind()) {
                    case STAMPED -> Reading.STAMPED;
                    case BEHIND -> Reading.LATEST;
                    case BRIEFLY_BEHIND, PROMPT, TIMELESS -> Reading.EARLIEST;
                },
                recorded);
        this.latest = byStamps ? earliest : history.versionAt(time.untilMillis(), Reading.EARLIEST, recorded);
    }

    Optional<Row<K, V>> find(Row.Identity key) {
        List<Row<K, V>> found = agreed((version, millis) -> history.find(key, version, millis, this::onLost)
                .filter(row -> !row.isTombstone())
                .map(List::of)
                .orElse(List.of()));
        return found.isEmpty() ? Optional.empty() : Optional.of(found.getFirst());
    }

    List<Row<K, V>> rows() {
        return agreed((version, millis) -> history.rows(version, millis, this::onLost));
    }

    private List<Row<K, V>> agreed(BiFunction<List<Cut>, Long, List<Row<K, V>>> look) {
        List<Row<K, V>> rows = look.apply(earliest, time.millis());
        if (latest.equals(earliest)) {
            return rows;
        }
        List<Row<K, V>> others = look.apply(latest, time.untilMillis());
        if (rows.size() == others.size()
                && IntStream.range(0, rows.size()).allMatch(i -> rows.get(i).readsAs(others.get(i)))) {
            return rows;
        }
        throw ask(
                ("%s would give it one row by Kafka's timestamps, and another by the order of arrival. A timestamp is not the time"
                                + " of sending. To give each call the rows of its timestamp, even if its key then goes"
                                + " back to an older table: %s. To give each the latest rows: %s")
                        .formatted(topic, commandFor(JoinOrder.STAMPS), commandFor(JoinOrder.ARRIVAL)));
    }

    private void onLost() {
        throw ask(
                ("%s may no longer have its row of that time: Kafka has compacted it, or over %d MiB of changes have followed. To give"
                                + " each call the latest rows: %s. Once the job has caught up, later backlogs get the rows of their time again after: %s")
                        .formatted(
                                topic,
                                TableHistory.MAX_BYTES >> 20,
                                commandFor(JoinOrder.ARRIVAL),
                                commandFor(JoinOrder.STAMPS)));
    }

    private String commandFor(JoinOrder order) {
        return new Remedy.OrderJoin(stage, order).command();
    }

    private RuntimeException ask(String why) {
        RuntimeException question = new JoinOrderException("blocked in a backlog at "
                + Instant.ofEpochMilli(time.millis()) + ", since the broadcast table " + why);
        onRefusal.accept(question);
        return question;
    }
}
