package dev.tidewater.engine.worker.join;

import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapState;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.worker.join.JoinState.EarlierRow;
import java.util.Map;
import java.util.Optional;

/**
 * The earlier versions of one key's row, within one call. An event sees the last change, in the order of the table's topic, that is
 * stamped no later than the event or that the event {@linkplain SourceTime#follows follows} all the same.
 */
record RowHistory(MapState<Long, EarlierRow> rows) {
    private static final int MAX_SWEPT_BYTES = 256 << 10;
    private static final int BYTES_PER_ENTRY = 256;

    static RowHistory of(KeyState state) {
        return new RowHistory(state.state(JoinState.ROWS));
    }

    /** Notes a change that is stamped later than all before it. */
    void append(SourceTime change, byte[] replacedRow) {
        rows.put(
                change.stampMillis(),
                new EarlierRow(change.readMillis(), change.isPrompt(), change.isLoaded(), replacedRow));
    }

    /**
     * Notes a change that may not be. Whoever sees the changes with later stamps sees this one on top, so it takes their place.
     *
     * @return false if there were none
     */
    boolean supersedeFrom(long stampMillis) {
        Optional<Map.Entry<Long, EarlierRow>> oldest =
                rows.scan(stampMillis, null).first();
        if (oldest.isPresent()) {
            rows.removeRange(stampMillis, null);
            rows.put(stampMillis, oldest.get().getValue());
        }
        return oldest.isPresent();
    }

    /**
     * Empty if the event sees the present row.
     *
     * @param isBackfill whether the event is stamped before the table's load began
     * @param streamMillis the stream's progress when the event arrived
     */
    Optional<byte[]> seenBy(SourceTime event, boolean isBackfill, long streamMillis, long newestStampMillis) {
        // Those that it follows come first. There may be any number, so they are passed by halves.
        Optional<byte[]> seen = Optional.empty();
        long low = event.stampMillis();
        long high = newestStampMillis;
        for (long after = low; low < high; after = low + (high - low) / 2) {
            Optional<Map.Entry<Long, EarlierRow>> next =
                    rows.scan(after + 1, null).first();
            if (next.isEmpty() || !follows(event, isBackfill, streamMillis, next.get())) {
                seen = next.map(entry -> entry.getValue().value());
                high = after;
            } else {
                low = next.get().getKey();
            }
        }
        return seen;
    }

    /** Deletes one call's worth of the versions that do not matter to events sent after a time, and returns the oldest that is left. */
    Optional<EarlierRow> sweep(long sentAfterMillis) {
        long bytes = 0;
        for (Map.Entry<Long, EarlierRow> entry : rows.scan()) {
            if (entry.getValue().matters(sentAfterMillis) || bytes > MAX_SWEPT_BYTES) {
                if (bytes > 0) {
                    rows.removeRange(null, entry.getKey());
                }
                return Optional.of(entry.getValue());
            }
            bytes += BYTES_PER_ENTRY + entry.getValue().value().length;
        }
        rows.clear();
        return Optional.empty();
    }

    private static boolean follows(
            SourceTime event, boolean isBackfill, long streamMillis, Map.Entry<Long, EarlierRow> change) {
        EarlierRow replaced = change.getValue();
        return !replaced.matters(streamMillis)
                || (isBackfill && replaced.wasLoaded())
                || event.follows(change.getKey(), replaced.replacedMillis(), replaced.wasPrompt());
    }
}
