package dev.tidewater.engine.worker.state;

import dev.tidewater.engine.storage.cell.PageQuery;

/** The cells that a call has read and may read again when it is repeated. They stay in memory until released, up to a limit. */
public interface Pins {
    /** Keeps what memory has at the start of a query, if anything. */
    void add(KeyHandle key, PageQuery query);

    /** For a call that cannot be parked. It starts again after each miss, so it ends only if all that it read stays. */
    void removeLimit();

    long bytes();

    /** It can then be used again, with its limit. */
    void release();
}
