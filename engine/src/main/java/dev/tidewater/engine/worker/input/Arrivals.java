package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.RecordWindow;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a range on the way to a broadcast lookup knows of when the records of its sources reached Kafka. It wakes the term when it knows more. */
public interface Arrivals {
    /** They are not below feature level 3. */
    boolean areRecorded();

    /**
     * That of a source's record. In a gap it is narrowed to what the record's timestamp has chosen. It is null until the turns of all that the
     * source has read up to there are known.
     */
    @Nullable
    RecordWindow windowOf(InputQueue source, long offset, int leaderEpoch);

    /** The same for the next record that it will read. In a gap that is only about right. */
    @Nullable
    RecordWindow windowOfUnread(InputQueue source, long offset, int leaderEpoch, long stampMillis);

    /** Where the records end that share the window of one which has been found. */
    long endOf(RecordWindow window, InputQueue source, long offset);

    /** What a source has yet to read reached Kafka after this time. Nothing is known until the turns of all that it has read are. */
    long unreadAfterMillis(InputQueue source);

    /**
     * Whether Kafka had a record before it acknowledged any of another source's from an offset on. It is empty while that is being found out.
     *
     * @param readsTicks whether to look beyond what the range has seen itself
     */
    Optional<Boolean> surelyPrecedes(
            InputQueue source, long offset, int leaderEpoch, InputQueue other, long otherOffset, boolean readsTicks);

    /** The highest watermark that is known to need no turn beyond a cut, apart from those that were due before a time. */
    long watermarkWithin(TableCut cut, long dueMillis);
}
