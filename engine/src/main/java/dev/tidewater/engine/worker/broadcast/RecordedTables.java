package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast.Table;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.TimeOfDay;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Since when one range has read its stage's broadcast tables, and the versions of them that it has come to. */
final class RecordedTables {
    /** A backlog needs an end that is later than compaction has come, and earlier than its events. So an owner keeps the one that it inherits, and then one this often. */
    private static final long END_INTERVAL_MILLIS = Duration.ofMinutes(5).toMillis();

    private final List<TableCopy<?, ?>> copies;
    private final TimeOfDay clock;
    private boolean areChecked;
    private boolean hasBegun;
    private long createdMillis;
    private long sinceMillis;
    private long endKeptMillis;

    /** In the order of the copies. */
    private List<Table> tables;

    /** @param createdMillis when the job was created, if the range has read nothing since; otherwise 0 */
    RecordedTables(
            List<TableCopy<?, ?>> copies, TimeOfDay clock, Optional<BroadcastPast> inherited, long createdMillis) {
        this.createdMillis = inherited.isEmpty() ? createdMillis : 0;
        List<Table> known = inherited.map(BroadcastPast::tables).orElse(List.of());
        this.copies = copies;
        this.clock = clock;
        this.sinceMillis = inherited.map(BroadcastPast::sinceMillis).orElse(0L);
        this.tables = copies.stream()
                .flatMap(copy -> known.stream().filter(copy::hasTopicOf).limit(1))
                .toList();
        this.hasBegun = inherited.isPresent() && tables.size() == copies.size();
        copies.forEach(copy -> known.stream().filter(copy::hasTopicOf).forEach(copy::recall));
    }

    /**
     * Returns whether all the tables can be looked at. If one is new to the range, or has been filled again or mended, the events so far
     * have waited for it, and become a backfill.
     */
    boolean refresh() {
        // Until then, a new record would take the place of the one that shows what is wrong with a copy.
        areChecked =
                areChecked || copies.stream().allMatch(copy -> tables.stream().allMatch(copy::hasChecked));
        if (!areChecked) {
            return false;
        }
        for (int i = 0; i < copies.size(); i++) {
            if (!copies.get(i).isShown()) {
                return false;
            }
            hasBegun = hasBegun && copies.get(i).continues(tables.get(i));
            sinceMillis = Math.max(sinceMillis, copies.get(i).mendedMillis());
        }
        if (!hasBegun) {
            hasBegun = true;
            boolean isPresent = createdMillis <= Math.max(0, sinceMillis);
            sinceMillis = isPresent ? clock.nowMillis() : Math.min(createdMillis, clock.nowMillis());
            createdMillis = 0;
            tables = copies.stream()
                    .map(copy -> copy.recordAt(sinceMillis, isPresent))
                    .toList();
        }
        return true;
    }

    List<TableCopy<?, ?>> copies() {
        return copies;
    }

    /** All the tables as they were at a time of day, by their timestamps. */
    TableCut cutAt(long millis) {
        TableCut cut = TableCut.NONE;
        for (TableCopy<?, ?> copy : copies) {
            cut = cut.orElse(copy.cutAt(millis, Optional.of(of(copy))));
        }
        return cut;
    }

    long sinceMillis() {
        return sinceMillis;
    }

    Table of(TableCopy<?, ?> copy) {
        return tables.get(copies.indexOf(copy));
    }

    List<Table> advanceTo(long millis) {
        boolean keepsLastEnd = Math.abs(clock.nowMillis() - endKeptMillis) >= END_INTERVAL_MILLIS;
        endKeptMillis = keepsLastEnd ? clock.nowMillis() : endKeptMillis;
        tables = copies.stream()
                .map(copy -> copy.advance(of(copy), millis, keepsLastEnd))
                .toList();
        return tables;
    }

    /** The most by which the timestamps of any of the tables run ahead. */
    long aheadMillis() {
        long most = 0;
        for (TableCopy<?, ?> copy : copies) {
            most = Math.max(most, copy.aheadMillis());
        }
        return most;
    }

    /** The longest {@link LeastDelay} among the tables whose changes this worker has seen arrive. */
    OptionalLong delayMillis() {
        long longest = Long.MIN_VALUE;
        for (TableCopy<?, ?> copy : copies) {
            longest = Math.max(longest, copy.leastDelayMillis().orElse(Long.MIN_VALUE));
        }
        return longest == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(longest);
    }

    /** Every change so far had been made by this time. */
    long latestChangeMillis() {
        long latest = 0;
        for (TableCopy<?, ?> copy : copies) {
            latest = Math.max(latest, copy.latestChangeMillis());
        }
        return latest;
    }
}
