package dev.tidewater.engine.worker.join;

import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.join.JoinState.EarlierRow;
import dev.tidewater.engine.worker.join.JoinState.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The earlier versions of one key's row, within one call. Each entry is a change's timestamp and the row that it replaced. A
 * {@link RowChoice} says which of the changes an event sees.
 *
 * <p>The entries are in the order of the table's log. A change that is stamped a little before those ahead of it takes their place, since no event can
 * tell. One whose timestamp contradicts its arrival is <em>out of order</em>. It goes behind them under the next free key, so that the events which
 * arrived before it still find their rows.
 */
record RowHistory(KeyState state, MapState<Long, EarlierRow> rows) {
    private static final int MAX_SWEPT_BYTES = 256 << 10;
    private static final int BYTES_PER_ENTRY = 256;

    static RowHistory of(KeyState state) {
        return new RowHistory(state, state.state(JoinState.ROWS));
    }

    /**
     * Notes the table's next change, and returns the summary that follows.
     *
     * @param isPast see {@link #supersedeFrom}
     */
    Summary add(
            SourceTime change,
            Summary summary,
            Supplier<byte[]> replacedRow,
            Supplier<Predicate<Map.Entry<Long, EarlierRow>>> isPast) {
        long newest = summary.newestStampMillis();
        if (change.stampMillis() <= newest && isOutOfOrder(change, summary)) {
            rows.put(newest + 1, EarlierRow.replacedBy(change, newest + 1, replacedRow.get()));
            noteOutOfOrder(change.stampMillis(), newest + 1, summary);
            return summary.afterChangeOutOfOrder(newest + 1);
        }
        if (change.stampMillis() > newest || !supersedeFrom(change.stampMillis(), newest, isPast.get())) {
            append(change, replacedRow.get());
        }
        return summary.afterChange(change.stampMillis());
    }

    private void append(SourceTime change, byte[] replacedRow) {
        rows.put(change.stampMillis(), EarlierRow.replacedBy(change, change.stampMillis(), replacedRow));
    }

    /** Whether a change that is stamped no later than the newest key must not take the place of any other. */
    private boolean isOutOfOrder(SourceTime change, Summary summary) {
        if (summary.newestStampMillis() == Long.MAX_VALUE) {
            return false;
        }
        if (change.stampMillis() <= summary.lastOutOfOrder()) {
            return true;
        }
        EarlierRow newest = change.hasWindow() ? rows.get(summary.newestStampMillis()) : null;
        if (newest == null || !RowChoice.mayDisagree(change.stamper(), newest.stamper())) {
            return false;
        }
        long behindMillis = summary.newestStampMillis() - change.stampMillis();
        return change.sentAfterMillis() != WatermarkRule.NONE
                && behindMillis > newest.replacedMillis() - change.sentAfterMillis() + SourceTime.SENDING_MILLIS;
    }

    /** Keeps both the stamps and the keys of {@link JoinState#OUT_OF_ORDER} rising. */
    private void noteOutOfOrder(long stampMillis, long key, Summary summary) {
        if (key > summary.lastOutOfOrder()) {
            outOfOrder().removeRange(stampMillis, null);
        } else if (keyOf(stampMillis, summary) > key) {
            return;
        } else {
            outOfOrder().scan(stampMillis, null).stream()
                    .takeWhile(undercut -> undercut.getValue() < key)
                    .toList()
                    .forEach(undercut -> outOfOrder().remove(undercut.getKey()));
        }
        outOfOrder().put(stampMillis, key);
    }

    /** The key up to which an event with this timestamp sees the changes, if timestamps decide: it sees the last that is stamped no later. */
    long keyOf(long stampMillis, Summary summary) {
        if (stampMillis >= summary.lastOutOfOrder()) {
            return stampMillis;
        }
        return outOfOrder().scan(null, stampMillis + 1).descending().first().stream()
                .mapToLong(Map.Entry::getValue)
                .reduce(stampMillis, Math::max);
    }

    void clear(Summary summary) {
        rows.clear();
        if (summary.lastOutOfOrder() >= 0) {
            outOfOrder().clear();
        }
    }

    private MapState<Long, Long> outOfOrder() {
        return state.state(JoinState.OUT_OF_ORDER);
    }

    /**
     * Notes a change that may not be. Whoever sees the changes with later stamps sees this one on top, so it takes their place.
     *
     * @param isPast which of them every event still to come arrived after. That says nothing about this one, so they go just before it.
     *     An event that was held up may yet need the row that they replaced, if the join comes to go by stamps
     * @return false if it has taken no change's place
     */
    private boolean supersedeFrom(
            long stampMillis, long newestStampMillis, Predicate<Map.Entry<Long, EarlierRow>> isPast) {
        Optional<Map.Entry<Long, EarlierRow>> past =
                changesAfter(stampMillis - 1).first().filter(isPast);
        Optional<Map.Entry<Long, EarlierRow>> oldest = firstUnseen(stampMillis - 1, newestStampMillis, isPast);
        rows.removeRange(stampMillis, null);
        if (past.isPresent() && stampMillis > 0 && rows.get(stampMillis - 1) == null) {
            rows.put(stampMillis - 1, past.get().getValue());
        }
        oldest.ifPresent(change -> rows.put(stampMillis, change.getValue()));
        return oldest.isPresent();
    }

    Optional<Map.Entry<Long, EarlierRow>> lastUpTo(long stampMillis) {
        return rows.scan(null, stampMillis == Long.MAX_VALUE ? null : stampMillis + 1)
                .descending()
                .first();
    }

    /** The first change that is stamped after a time and is not seen. It is empty if all of those are seen. */
    Optional<Map.Entry<Long, EarlierRow>> firstUnseen(
            long afterMillis, long newestStampMillis, Predicate<Map.Entry<Long, EarlierRow>> isSeen) {
        // Those that are seen come first. There may be any number, so they are passed by halves.
        Optional<Map.Entry<Long, EarlierRow>> unseen = Optional.empty();
        long low = afterMillis;
        long high = newestStampMillis;
        for (long after = low; low < high; after = low + (high - low) / 2) {
            Optional<Map.Entry<Long, EarlierRow>> next =
                    rows.scan(after + 1, null).first();
            if (next.isEmpty() || !isSeen.test(next.get())) {
                unseen = next;
                high = after;
            } else {
                low = next.get().getKey();
            }
        }
        return unseen;
    }

    /**
     * Puts a change before those that followed it in Kafka, and have reached the join first. One that has no stamp of its own is seen by all.
     * The others are then out of order if they are stamped before it, as if they had reached the join after it.
     *
     * @return the summary that follows
     */
    Summary insert(SourceTime change, byte[] value, Summary summary, Predicate<Map.Entry<Long, EarlierRow>> followsIt) {
        Map.Entry<Long, EarlierRow> next =
                firstUnseen(-1, summary.newestStampMillis(), followsIt.negate()).orElse(null);
        if (next == null) {
            return summary;
        }
        long previousKey = lastUpTo(next.getKey() - 1).map(Map.Entry::getKey).orElse(-1L);
        rows.put(next.getKey(), next.getValue().withValue(value));
        if (!change.hasStamp() || change.stampMillis() == previousKey) {
            return summary;
        }
        long key = Math.max(change.stampMillis(), previousKey + 1);
        List<Map.Entry<Long, EarlierRow>> displaced = takeOutToMakeRoom(next.getKey(), key);
        Summary after =
                put(key, EarlierRow.replacedBy(change, key, next.getValue().value()), summary);
        for (Map.Entry<Long, EarlierRow> later : displaced) {
            after = put(++key, later.getValue().outOfOrder(EarlierRow.stampOf(later)), after);
            after = later.getKey() <= summary.passedStampMillis() ? after.havingPassed(key) : after;
        }
        return after;
    }

    /** Removes the entries from a key on that cannot stay where they are, if they are to follow one under another key. */
    private List<Map.Entry<Long, EarlierRow>> takeOutToMakeRoom(long fromKey, long key) {
        List<Map.Entry<Long, EarlierRow>> displaced = new ArrayList<>();
        for (Map.Entry<Long, EarlierRow> entry : rows.scan(fromKey, null)) {
            if (entry.getKey() - displaced.size() > key) {
                break;
            }
            displaced.add(entry);
        }
        for (Map.Entry<Long, EarlierRow> entry : displaced) {
            rows.remove(entry.getKey());
            forgetIfOutOfOrder(entry);
        }
        return displaced;
    }

    private Summary put(long key, EarlierRow row, Summary summary) {
        rows.put(key, row);
        if (!row.isOutOfOrder()) {
            return summary;
        }
        noteOutOfOrder(row.outOfOrderStamp(), key, summary);
        return summary.withChangeOutOfOrder(key);
    }

    private void forgetIfOutOfOrder(Map.Entry<Long, EarlierRow> entry) {
        long stampMillis = EarlierRow.stampOf(entry);
        if (entry.getValue().isOutOfOrder()
                && entry.getKey().equals(outOfOrder().get(stampMillis))) {
            outOfOrder().remove(stampMillis);
        }
    }

    Optional<EarlierRow> firstAfter(long stampMillis) {
        return changesAfter(stampMillis).first().map(Map.Entry::getValue);
    }

    /** Goes on from a stamp over one call's worth of the changes that were read before a time, and returns the stamp that it comes to. */
    long pass(long stampMillis, long sentAfterMillis) {
        long passed = stampMillis;
        long bytes = 0;
        for (Map.Entry<Long, EarlierRow> entry : changesAfter(stampMillis)) {
            if (entry.getValue().matters(sentAfterMillis) || bytes > MAX_SWEPT_BYTES) {
                break;
            }
            passed = entry.getKey();
            bytes += BYTES_PER_ENTRY + entry.getValue().value().length;
        }
        return passed;
    }

    private Scan<Map.Entry<Long, EarlierRow>> changesAfter(long stampMillis) {
        return stampMillis == Long.MAX_VALUE ? Scan.over(List.of()) : rows.scan(stampMillis + 1, null);
    }

    /** Deletes one call's worth of the versions that are needed no longer, and returns the oldest that is left. */
    Optional<EarlierRow> sweep(Predicate<EarlierRow> isNeeded, Consumer<Map.Entry<Long, EarlierRow>> onDeleted) {
        long bytes = 0;
        for (Map.Entry<Long, EarlierRow> entry : rows.scan()) {
            if (isNeeded.test(entry.getValue()) || bytes > MAX_SWEPT_BYTES) {
                if (bytes > 0) {
                    rows.removeRange(null, entry.getKey());
                }
                return Optional.of(entry.getValue());
            }
            bytes += BYTES_PER_ENTRY + entry.getValue().value().length;
            forgetIfOutOfOrder(entry);
            onDeleted.accept(entry);
        }
        rows.clear();
        return Optional.empty();
    }
}
