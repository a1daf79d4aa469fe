package dev.tidewater.engine.worker.call;

import dev.tidewater.api.FencingToken;
import dev.tidewater.api.Service;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.concurrent.Callable;
import java.util.function.Function;

/** How far one call of the job's code has come. */
public sealed interface Outcome {
    Outcome DONE = new Done();

    /** Its writes and outputs are there to be taken, until the next call. */
    record Done() implements Outcome {}

    /** It has not ended. It is parked, or else has been unwound and must be started again when the wait is over. */
    sealed interface Waits extends Outcome {}

    record Missed(PageQuery query) implements Waits {}

    record Asks(Service<?, ?> service, Function<FencingToken, Callable<?>> request) implements Waits {}

    /** It is a timer that has begun before it is due, and has come to the broadcast tables, or to a record that takes its turn along. */
    record AwaitsItsTime() implements Waits {}

    /** It only peeks, and has come to state that is in memory. It is not to be resumed. */
    record Peeked() implements Waits {}

    record Rejected(String reason) implements Outcome {
        public static final String SKIPPED = "an operator skipped it";
    }

    record Late() implements Outcome {}

    record Failed(Throwable error) implements Outcome {}
}
