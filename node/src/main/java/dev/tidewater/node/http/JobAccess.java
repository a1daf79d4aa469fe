package dev.tidewater.node.http;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Verdict;

/** The engine's client for threads other than its loop. Each call blocks, for a few seconds at most. */
public interface JobAccess {
    /** @param given the key as its reader has spelt it */
    Result<ReadAnswer> read(byte[] key, byte[] given, boolean allowStale, AnswerRoom.Claim room);

    /**
     * The bytes of a key that a caller names. Throws {@link IllegalArgumentException} if the job can have no such key.
     *
     * @param isTyped whether a number is given in decimal
     */
    Result<byte[]> keyOf(byte[] given, boolean isTyped);

    Result<JobStatus> status();

    Result<Verdict> command(Command command);

    Result<Verdict> preview(Command command);

    Result<RemedyAnswer> remedy(Remedy remedy, boolean confirmed);

    /** Whether this node has finished compiling its code, or has given that up for real work. */
    boolean isWarm();
}
