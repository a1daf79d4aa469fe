package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.storage.checkpoint.TableCut;

/** Which versions of its stage's broadcast tables one call sees. */
sealed interface TableView {
    /** The {@link StampRule} decides, and asks an operator where it is in doubt. */
    record ByStamps(LookupTime time) implements TableView {}

    /**
     * @param cut the call sees the latest version of a table that this lacks
     * @param stamped where timestamps alone would have cut the tables, for those in which they had a say
     */
    record ByCut(TableCut cut, TableCut stamped, LookupTime time) implements TableView {
        static ByCut latest(LookupTime time) {
            return new ByCut(TableCut.NONE, TableCut.NONE, time);
        }
    }
}
