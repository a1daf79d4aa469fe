package dev.tidewater.bench.query;

import java.util.List;
import java.util.function.Consumer;

/** A job's input, and a model that says which results each event makes due. No two results of a run are equal. */
public interface Query {
    List<String> inputs();

    String output();

    Class<? extends Record> resultType();

    /** How many events come before live traffic, to build up the state. */
    long historyEvents();

    /** The same number always gives the same event. This alone may be called from any thread. */
    Row event(long number);

    /** Takes each event in the order of sending, and gives the results that the job could not have given before it. */
    void apply(Row event, int partition, Consumer<Row> due);

    /** How many values and entries of collections the job must hold now, without its timers. */
    long liveEntries();
}
