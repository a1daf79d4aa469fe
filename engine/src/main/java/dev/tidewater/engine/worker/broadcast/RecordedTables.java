package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast.Table;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.TimeOfDay;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Since when one range has read its stage's broadcast tables, and the versions of them that it has come to. */
final class RecordedTables {
    /** A backlog needs an end that is later than compaction has come, and earlier than its events. So an owner keeps the one that it inherits, and then one this often. */
    private static final long END_INTERVAL_MILLIS = Duration.ofMinutes(5).toMillis();

    private final List<TableCopy<?, ?>> copies;
    private final TimeOfDay clock;
    private final BooleanSupplier isByTable;
    private final boolean sendsToLookups;
    private final Set<TableCopy<?, ?>> begun = new LinkedHashSet<>();
    private boolean areChecked;
    private boolean hasBegun;
    private long createdMillis;
    private long sinceMillis;
    private long endKeptMillis;

    /** In the order of the copies. */
    private List<Table> tables;

    /**
     * @param isByTable whether the job's feature level lets each table begin at a time of its own
     * @param sendsToLookups whether a later stage reads tables too. The range's beginning then counts for those, whatever becomes of its own
     * @param createdMillis when the job was created, if the range has read nothing since; otherwise 0
     */
    RecordedTables(
            List<TableCopy<?, ?>> copies,
            TimeOfDay clock,
            BooleanSupplier isByTable,
            boolean sendsToLookups,
            Optional<BroadcastPast> inherited,
            long createdMillis) {
        this.isByTable = isByTable;
        this.sendsToLookups = sendsToLookups;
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
     * have waited for it, and become a backfill for it. Below feature level 4 they become one for all.
     */
    boolean refresh() {
        // Until then, a new record would take the place of the one that shows what is wrong with a copy.
        areChecked =
                areChecked || copies.stream().allMatch(copy -> tables.stream().allMatch(copy::hasChecked));
        if (!areChecked) {
            return false;
        }
        boolean isMended = false;
        for (int i = 0; i < copies.size(); i++) {
            if (!copies.get(i).isShown()) {
                return false;
            }
            hasBegun = hasBegun && copies.get(i).continues(tables.get(i));
            isMended |= hasBegun && copies.get(i).mendedMillis() > sinceMillisOf(tables.get(i));
        }
        if (hasBegun && !isMended) {
            return true;
        }
        boolean keepsItsBeginning = sendsToLookups && sinceMillis > 0;
        if (isByTable.getAsBoolean()
                && (keepsItsBeginning
                        || copies.stream().anyMatch(copy -> continued(copy).isPresent()))) {
            tables = copies.stream().map(this::beginIfNew).toList();
            if (!keepsItsBeginning) {
                sinceMillis =
                        tables.stream().mapToLong(this::sinceMillisOf).min().orElseThrow();
            }
        } else {
            beginAll();
        }
        hasBegun = true;
        return true;
    }

    private Optional<Table> continued(TableCopy<?, ?> copy) {
        return tables.stream().filter(copy::hasTopicOf).filter(copy::continues).findFirst();
    }

    private Table beginIfNew(TableCopy<?, ?> copy) {
        Optional<Table> known = continued(copy);
        if (known.isPresent() && copy.mendedMillis() <= sinceMillisOf(known.get())) {
            return known.get();
        }
        begun.add(copy);
        long nowMillis = clock.nowMillis();
        return known.map(table -> table.since(copy.mendedMillis()))
                .orElseGet(() -> copy.recordAt(nowMillis, true).since(Math.max(nowMillis, copy.mendedMillis())));
    }

    private void beginAll() {
        begun.addAll(copies);
        sinceMillis = copies.stream().mapToLong(TableCopy::mendedMillis).reduce(sinceMillis, Math::max);
        if (!hasBegun) {
            boolean isPresent = createdMillis <= Math.max(0, sinceMillis);
            sinceMillis = isPresent ? clock.nowMillis() : Math.min(createdMillis, clock.nowMillis());
            createdMillis = 0;
            tables = copies.stream()
                    .map(copy -> copy.recordAt(sinceMillis, isPresent))
                    .toList();
        }
    }

    /** Each table as it was when the range began to read it. No call sees less. */
    TableCut firstCut() {
        return firstCutOf(copies);
    }

    /** The same for only the tables that have been added, filled again or mended since it was last asked. */
    TableCut takeNewFirstCuts() {
        if (begun.isEmpty()) {
            return TableCut.NONE;
        }
        TableCut cut = firstCutOf(begun);
        begun.clear();
        return cut;
    }

    private TableCut firstCutOf(Collection<TableCopy<?, ?>> some) {
        TableCut cut = TableCut.NONE;
        for (TableCopy<?, ?> copy : some) {
            cut = cut.orElse(copy.cutAt(sinceMillisOf(of(copy)), Optional.of(of(copy))));
        }
        return cut;
    }

    /** Whether a call is a backfill for a table that began after the others, though perhaps not for those. */
    boolean isBeforeTheStartOf(TableCopy<?, ?> copy, LookupTime time) {
        long startMillis = of(copy).sinceMillis();
        return startMillis > sinceMillis && time.untilMillis() <= startMillis;
    }

    private long sinceMillisOf(Table table) {
        return Math.max(sinceMillis, table.sinceMillis());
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

    /** When it began to read the first of its tables. */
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
        return TableCopy.aheadMillisOf(copies);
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
