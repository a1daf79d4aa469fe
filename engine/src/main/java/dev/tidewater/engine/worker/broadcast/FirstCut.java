package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.worker.ticks.TableCuts;
import java.util.List;
import java.util.Optional;

/**
 * The cut with which a range behind a {@code keyBy} begins to take turns: that of the time when it was created, or that its calls had come to
 * below feature level 3. With none, its first records would wait for every sender although no table has changed.
 *
 * <p>It goes by the timestamps of the changes. If those are wrong, some records wait that need not, or go on that should wait.
 */
final class FirstCut {
    private static final long NO_POLL = 0;

    private final TableCuts cuts;
    private final List<TableCopy<?, ?>> copies;
    private final StampRule stamps;
    private long poll = NO_POLL;

    /** @param copies of the tables that the range's stage reads or sends to */
    FirstCut(TableCuts cuts, List<TableCopy<?, ?>> copies, StampRule stamps) {
        this.cuts = cuts;
        this.copies = copies;
        this.stamps = stamps;
    }

    /** Empty until it is known. It lacks a table that cannot be read. */
    Optional<TableCut> find() {
        poll = poll == NO_POLL ? cuts.askSoon() : poll;
        TableCut present = cuts.cutOf(poll);
        if (present == null || !stamps.isReady() || copies.stream().anyMatch(TableCopy::isLoading)) {
            return Optional.empty();
        }
        TableCut first = present;
        for (TableCopy<?, ?> copy : copies) {
            TableCut then = copy.isShown() ? copy.cutAt(stamps.reachedMillis(), Optional.empty()) : present;
            // Otherwise the present one is the better, since it also has the markers of transactions.
            if (copy.isShown() && copy.hasChangedSince(then)) {
                first = then.orElse(first);
            }
        }
        return Optional.of(first);
    }
}
