package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Case;

/** What a cut does about the records that a range's operators hold back. It needs {@link Feature#CLOSING_CUTS}. */
public enum HeldCheck {
    /** The cut is made only once the range holds none. */
    @Case(1)
    AWAIT,

    /** The answer says whether the range holds any. */
    @Case(2)
    REPORT
}
