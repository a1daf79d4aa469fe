package dev.tidewater.engine.worker.state;

/** One term's memory for state, which the backends of all its epochs share. */
public interface StateMemory {
    /** It starts with nothing in memory. */
    StateBackend newBackend(PageSource source);

    /** For one stage. */
    CallState.Factory newCalls();

    /** For a read by key. */
    Pins newPins();

    /** Evicts a little if it is over its budget. Nothing else evicts. It must not run during a job's call. */
    void sweep();

    long usedBytes();

    /** How full it is, where 1 is the budget. Only writes that await a flush keep it above that for long. */
    double pressure();

    /** Whether writes that await a flush are crowding out what is only read. This is known only once the budget is full. */
    boolean isCrowdedByWrites();

    /** Whether eviction is keeping up. Memory that has been in use for long is always full, and still has room for what is newer. */
    boolean canEvictForMore();

    RunAheadBudget runAhead();

    ParkedCopies parkedCopies();
}
