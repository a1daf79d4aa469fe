package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.cell.PageQuery;

/** How one call of the job's code ended. */
public sealed interface Outcome {
    Outcome DONE = new Done();

    /** Its writes and outputs are there to be taken, until the next call. */
    record Done() implements Outcome {}

    record Missed(PageQuery query) implements Outcome {}

    record Rejected(String reason) implements Outcome {}

    record Late() implements Outcome {}

    record Failed(Throwable error) implements Outcome {}
}
