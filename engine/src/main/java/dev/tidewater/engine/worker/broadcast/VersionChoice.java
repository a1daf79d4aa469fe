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
    private final Asker asker;
    private final List<Cut> earliest;
    private final List<Cut> latest;

    /**
     * Whom it asks, and about what.
     *
     * @param hasDefault whether an answer can be withdrawn
     */
    record Asker(String topic, String stage, boolean hasDefault, Consumer<RuntimeException> onRefusal) {}

    private VersionChoice(
            TableHistory<K, V> history, LookupTime time, Asker asker, List<Cut> earliest, List<Cut> latest) {
        this.history = history;
        this.time = time;
        this.asker = asker;
        this.earliest = earliest;
        this.latest = latest;
    }

    /** There is no doubt about a cut, so it asks only if the cut's rows are gone. */
    static <K, V> VersionChoice<K, V> at(TableHistory<K, V> history, List<Cut> version, LookupTime time, Asker asker) {
        return new VersionChoice<>(history, time, asker, version, version);
    }

    static <K, V> VersionChoice<K, V> byStamps(
            TableHistory<K, V> history, LookupTime time, BroadcastPast.Table recorded, Asker asker) {
        List<Cut> earliest = history.versionAt(
                time.millis(),
                switch (time.kind()) {
                    case STAMPED -> Reading.STAMPED;
                    case BEHIND -> Reading.LATEST;
                    case BRIEFLY_BEHIND, PROMPT, TIMELESS -> Reading.EARLIEST;
                },
                recorded);
        List<Cut> latest = time.kind() == LookupTime.Kind.STAMPED
                ? earliest
                : history.versionAt(time.untilMillis(), Reading.EARLIEST, recorded);
        return new VersionChoice<>(history, time, asker, earliest, latest);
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
                        .formatted(asker.topic, commandFor(JoinOrder.STAMPS), commandFor(JoinOrder.ARRIVAL)));
    }

    private void onLost() {
        throw ask(
                ("%s may no longer have its row of that time: Kafka has compacted it, or over %d MiB of changes have followed. To give"
                                + " each call the latest rows: %s. Once the job has caught up, later backlogs get the rows of their time again after: %s")
                        .formatted(
                                asker.topic,
                                TableHistory.MAX_BYTES >> 20,
                                commandFor(JoinOrder.ARRIVAL),
                                asker.hasDefault
                                        ? new Remedy.WithdrawJoinOrder(asker.stage).command()
                                        : commandFor(JoinOrder.STAMPS)));
    }

    private String commandFor(JoinOrder order) {
        return new Remedy.OrderJoin(asker.stage, order).command();
    }

    private RuntimeException ask(String why) {
        String when = time.isLatest() ? "" : " at " + Instant.ofEpochMilli(time.millis());
        RuntimeException question =
                new JoinOrderException("blocked in a backlog" + when + ", since the broadcast table " + why);
        asker.onRefusal.accept(question);
        return question;
    }
}
