package dev.tidewater.engine.worker.join;

/** How far one range on the way to a join has come, by the {@link dev.tidewater.engine.time.ProgressClock}. */
public sealed interface InputProgress permits ConfirmedEnds, SenderProgress, JoinInput {
    /** The range has emitted all that follows from the records that Kafka had acknowledged, in the job's inputs, before this time. */
    long deliveredMillis();
}
