package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast.Place;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The deleted rows that Kafka has kept for longer than their tombstones. Only what the ranges have recorded tells them from live ones. */
final class RevivedRows {
    /** Each is in every commit, until an operator has sent its tombstone. */
    private static final int MAX_RECORDED = 64;

    private final Set<Place> places = new HashSet<>();
    private TopicId topic = TopicId.UNKNOWN;

    static BroadcastPast.Latest toRecord(RowIndex<?, ?> index) {
        return new BroadcastPast.Latest(
                index.rowCount(),
                index.lingering().rows().limit(MAX_RECORDED).map(Row::place).toList(),
                index.lingering().count());
    }

    void onLoad(TopicId loaded) {
        if (!loaded.equals(topic)) {
            places.clear();
            topic = loaded;
        }
    }

    boolean include(Row<?, ?> row) {
        return !places.isEmpty() && places.contains(row.place());
    }

    /** Returns whether the index shows any, and so must be loaded again. */
    boolean findIn(RowIndex<?, ?> index, List<BroadcastPast.Table> recorded) {
        Set<Place> deleted = ofThisTopic(recorded).stream()
                .flatMap(latest -> latest.lingering().stream())
                .collect(Collectors.toSet());
        return !deleted.isEmpty()
                && places.addAll(
                        index.rows().map(Row::place).filter(deleted::contains).toList());
    }

    /** @param hasGaps whether compaction had removed any record */
    Optional<String> objectionTo(RowIndex<?, ?> index, List<BroadcastPast.Table> recorded, boolean hasGaps) {
        return ofThisTopic(recorded).stream()
                .map(BroadcastPast.Latest::lingeringCount)
                .filter(count -> hasGaps
                        && count > Math.max(MAX_RECORDED, index.lingering().mostAtOnce()))
                .findAny()
                .map(
                        count -> count
                                + " of its rows were deleted under other bytes, and some may have come back, since Kafka has"
                                + " removed their tombstones. Delete the topic, create it again, and send it the rows that it should have");
    }

    private List<BroadcastPast.Latest> ofThisTopic(List<BroadcastPast.Table> recorded) {
        return recorded.stream()
                .filter(table -> table.topicId().equals(topic))
                .map(BroadcastPast.Table::latest)
                .toList();
    }
}
