package dev.tidewater.engine.worker.order;

/** Holds a range's calls back until the tables that they read are ready for them. Asking may have a table confirmed. */
public interface Gate {
    /** Comes before each turn in which the range may make calls. */
    void beginTurn();

    /** Whether the event at the head of the input may run. There must be one. */
    boolean admitsEvent();

    boolean admitsTimer();

    /** Whether events have left the input, and wait in the state for a table. */
    boolean holdsEvents();
}
