package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;

/**
 * An operator's way out for a job that is blocked. Each gives something up, so none is carried out unless it is confirmed.
 * To add one, write a record here, a handler in {@code control.remedies}, and in the node a route and a command.
 */
public sealed interface Remedy {
    /**
     * Passes over one record or timer without calling the job's code.
     *
     * @param deadLetter whether it goes to the stage's dead-letter topic, rather than being dropped
     * @param force whether to accept it although no worker says that it is blocked or stuck there
     */
    @Case(1)
    record SkipRecord(
            @Field(1) CallSite site,
            @Field(2) boolean deadLetter,
            @Field(3) boolean force) implements Remedy {}

    /** Makes the leading controller's store the job's, although it has no marker or an old one. */
    @Case(10)
    record AcceptStore() implements Remedy {}

    /** Goes on with a journal topic that was created again, and with the state that the running workers have. */
    @Case(11)
    record ReplaceJournal() implements Remedy {}
}
