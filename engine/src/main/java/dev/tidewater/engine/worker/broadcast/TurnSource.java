package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.worker.input.InputBatch;

/** Where one range's records get their turns: from their windows, or from the stage that sent them. */
sealed interface TurnSource permits InputTurns, SentTurns {
    /** {@link Turn#NONE} if the record has none. */
    Turn turnOf(int partition, Records records, int index);

    /** Whether the turns of a batch's records are known, up to and with an offset. If not, it sets about finding them. */
    boolean admits(InputBatch batch, long offset);

    /** Whether a {@link TurnLimit} binds the range. */
    default boolean isLimited() {
        return false;
    }

    /** Whether that allows a call for a record whose turn is known. */
    default boolean isWithinLimit(InputBatch batch, int index) {
        return true;
    }

    /** The highest watermark that the range may act on at its position. */
    long watermarkLimit();

    /** The highest watermark whose turn is known, also among the records that the range has only read. */
    long knownWatermark();

    /** The range will give no call a new cut whose turn is due before this. It has fired its timers up to a mark, which is its watermark. */
    long progressMillis(long mark);
}
