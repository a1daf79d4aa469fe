package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Timer;
import java.util.HexFormat;
import java.util.Optional;

/**
 * A timer that a join has set, or a stage for a record that waits for its turn. Its tag is U+0002, the letter of its kind and its number in hex. No job's timer and no operator's has
 * such a tag. Savepoints keep these, so the layout must not change.
 *
 * @param number that of a held event among its key's; or for a sweep, how long before its time it was set
 */
public record JoinTimer(Kind kind, long atMillis, long number) {
    /** What is to be done. */
    public enum Kind {
        /** Joins a held event. A key's timers of one time fire in the order of their tags, and so of their events. */
        JOIN('j'),
        /** Takes the place of a {@link #JOIN} that an operator has skipped, and deletes its event. It sorts before the key's next. */
        DROP('d'),
        /** As {@link #DROP}, and makes a dead letter of the event. */
        DEAD_LETTER('e'),
        /** Never fires. It lies in event time, where it keeps the watermark that is passed on behind a held event. */
        WATERMARK('w'),
        /** Deletes the earlier versions of a row that no event can need any more. */
        SWEEP('s'),
        /** Deletes what {@link RowOrder} has noted of a deleted row, once no older change can come. */
        SETTLE('l'),
        /** Deletes the {@link ChangeNotes} that no older change can need any more. It goes by the time of day. */
        FORGET('f'),
        /** Runs a record that has waited for its turn. This and the next two lie in a line of their own, which knows their letters. */
        TURN('t'),
        /** As {@link #DROP}, for a {@link #TURN}. */
        TURN_DROP('p'),
        /** As {@link #DEAD_LETTER}, for a {@link #TURN}. */
        TURN_DEAD_LETTER('q');

        private final char letter;

        Kind(char letter) {
            this.letter = letter;
        }
    }

    private static final char TAG_START = 2;
    private static final int TAG_LENGTH = 2 + 2 * Long.BYTES;

    public static Optional<JoinTimer> of(Timer timer) {
        String tag = timer.tag();
        // An operator's tag has a dot after its name.
        if (tag.length() == TAG_LENGTH && tag.charAt(0) == TAG_START && tag.indexOf('.') < 0) {
            for (Kind kind : Kind.values()) {
                if (kind.letter == tag.charAt(1)) {
                    return Optional.of(
                            new JoinTimer(kind, timer.atMillis(), HexFormat.fromHexDigitsToLong(tag, 2, TAG_LENGTH)));
                }
            }
        }
        return Optional.empty();
    }

    /** The timer that clears up after this one, if an operator skips it. */
    public Timer afterSkip(boolean deadLetter) {
        JoinTimer next = switch (kind) {
            case JOIN -> new JoinTimer(deadLetter ? Kind.DEAD_LETTER : Kind.DROP, atMillis, number);
            case TURN -> new JoinTimer(deadLetter ? Kind.TURN_DEAD_LETTER : Kind.TURN_DROP, atMillis, number);
            default -> new JoinTimer(kind, atMillis + 1, number);
        };
        return next.toTimer();
    }

    public boolean dropsItsRecord() {
        return kind == Kind.DROP || kind == Kind.TURN_DROP;
    }

    public boolean rejectsItsRecord() {
        return kind == Kind.DEAD_LETTER || kind == Kind.TURN_DEAD_LETTER;
    }

    Timer toTimer() {
        return new Timer(
                kind == Kind.WATERMARK ? Timer.Domain.EVENT_TIME : Timer.Domain.PROCESSING_TIME,
                atMillis,
                "" + TAG_START + kind.letter + HexFormat.of().toHexDigits(number));
    }

    /** A time that some node's clock has shown. */
    long setMillis() {
        return kind == Kind.SWEEP || kind == Kind.FORGET ? atMillis - number : atMillis;
    }
}
