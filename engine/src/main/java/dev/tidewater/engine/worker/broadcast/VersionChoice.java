package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.worker.broadcast.ChangeTime.Reading;
import dev.tidewater.engine.worker.broadcast.DroppedVersions.Wanted;
import dev.tidewater.engine.worker.broadcast.PartitionChanges.Cut;
import dev.tidewater.engine.worker.join.JoinOrderException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The earliest and the latest version of a table that a call in a backlog may need. It asks an operator if they give that call different rows. */
final class VersionChoice<K, V> {
    private final TableHistory<K, V> history;
    private final LookupTime time;
    private final Asker asker;
    private final List<Cut> earliest;
    private final List<Cut> latest;
    private final Supplier<DroppedVersions<K, V>> dropped;

    /** By the call's range. It is empty unless the offsets of the call's version are certain, so that it could be read again. */
    private final Optional<BroadcastPast.Table> recorded;

    /**
     * Whom it asks, and about what.
     *
     * @param hasDefault whether an answer can be withdrawn
     */
    record Asker(String topic, String stage, boolean hasDefault, Consumer<RuntimeException> onRefusal) {}

    /** Says that the rows of a version are to be sought among the {@link DroppedVersions}. */
    private static final class Dropped extends RuntimeException {
        private static final long serialVersionUID = 1;

        Dropped() {
            super(null, null, false, false);
        }
    }

    private interface Look<K, V> {
        List<Row<K, V>> at(TableHistory<K, V> history, List<Cut> version, long millis, Runnable onLost);
    }

    /** Where a call's rows may be. */
    record Sources<K, V>(TableHistory<K, V> history, Supplier<DroppedVersions<K, V>> dropped) {}

    private VersionChoice(
            Sources<K, V> sources,
            LookupTime time,
            Asker asker,
            List<Cut> earliest,
            List<Cut> latest,
            Optional<BroadcastPast.Table> recorded) {
        this.history = sources.history;
        this.dropped = sources.dropped;
        this.time = time;
        this.asker = asker;
        this.earliest = earliest;
        this.latest = latest;
        this.recorded = recorded;
    }

    /**
     * There is no doubt about a cut, so it asks only if the cut's rows are gone.
     *
     * @param stamped see {@link TableHistory#versionAt(TableCut.Table, Optional, BroadcastPast.Table)}
     */
    static <K, V> VersionChoice<K, V> at(
            Sources<K, V> sources,
            TableCut.Table ends,
            Optional<TableCut.Table> stamped,
            LookupTime time,
            BroadcastPast.Table recorded,
            Asker asker) {
        List<Cut> version = sources.history.versionAt(ends, stamped, recorded);
        boolean isKnown = stamped.isEmpty() || sources.history.knowsVersionAt(time.millis(), Reading.EARLIEST);
        return new VersionChoice<>(
                sources, time, asker, version, version, isKnown ? Optional.of(recorded) : Optional.empty());
    }

    static <K, V> VersionChoice<K, V> byStamps(
            Sources<K, V> sources, LookupTime time, BroadcastPast.Table recorded, Asker asker) {
        Reading reading = switch (time.kind()) {
            case STAMPED -> Reading.STAMPED;
            case BEHIND -> Reading.LATEST;
            case BRIEFLY_BEHIND, PROMPT, TIMELESS -> Reading.EARLIEST;
        };
        List<Cut> earliest = sources.history.versionAt(time.millis(), reading, recorded);
        List<Cut> latest = time.kind() == LookupTime.Kind.STAMPED
                ? earliest
                : sources.history.versionAt(time.untilMillis(), Reading.EARLIEST, recorded);
        boolean isKnown = latest.equals(earliest) && sources.history.knowsVersionAt(time.millis(), reading);
        return new VersionChoice<>(
                sources, time, asker, earliest, latest, isKnown ? Optional.of(recorded) : Optional.empty());
    }

    Optional<Row<K, V>> find(Row.Identity key) {
        List<Row<K, V>> found = agreed((in, version, millis, onLost) -> in.find(key, version, millis, onLost)
                .filter(row -> !row.isTombstone())
                .map(List::of)
                .orElse(List.of()));
        return found.isEmpty() ? Optional.empty() : Optional.of(found.getFirst());
    }

    List<Row<K, V>> rows() {
        return agreed(TableHistory::rows);
    }

    private List<Row<K, V>> lookAtEarliest(Look<K, V> look) {
        try {
            return look.at(history, earliest, time.millis(), () -> {
                throw new Dropped();
            });
        } catch (Dropped _) {
            List<Long> offsets = earliest.stream().map(Cut::offset).toList();
            Wanted wanted = recorded.filter(_ -> history.hasDropped(offsets))
                    .map(ofRange -> new Wanted(offsets, history.ends(), ofRange))
                    .filter(dropped.get()::canRead)
                    .orElseThrow(this::askAboutLoss);
            DroppedVersions.Found<K, V> found = dropped.get().find(wanted).orElseThrow(() -> awaitReadingOf(wanted));
            return look.at(found.history(), found.version(), time.millis(), this::onLost);
        }
    }

    private RuntimeException awaitReadingOf(Wanted wanted) {
        RuntimeException wait =
                new AwaitsRowsException(asker.topic, () -> dropped.get().await(wanted));
        asker.onRefusal.accept(wait);
        return wait;
    }

    private List<Row<K, V>> agreed(Look<K, V> look) {
        List<Row<K, V>> rows = lookAtEarliest(look);
        if (latest.equals(earliest)) {
            return rows;
        }
        List<Row<K, V>> others = look.at(history, latest, time.untilMillis(), this::onLost);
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
        throw askAboutLoss();
    }

    private RuntimeException askAboutLoss() {
        return ask(
                ("%s may no longer have its row of that time: Kafka has compacted it, or it lies too far back. To give"
                                + " each call the latest rows: %s. Once the job has caught up, later backlogs get the rows of their time again after: %s")
                        .formatted(
                                asker.topic,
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
