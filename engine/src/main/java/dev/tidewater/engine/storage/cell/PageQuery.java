package dev.tidewater.engine.storage.cell;

import dev.tidewater.engine.wire.Field;

/**
 * Asks for a key's cells between two names of one state. The answer is a page that contains {@code from}. It may end
 * before {@code until} once it holds {@code wantedBytes}, and may reach further either way where that costs nothing.
 *
 * @param aheadBytes the page should go on past {@code until} until it holds this much, as far as that needs no further read
 * @param backward whether the answer is instead to reach up to {@code until}, and may start after {@code from}
 * @param maxNameBytes unless 0, a forward answer should {@linkplain LongNames end before} the first name that is longer
 */
public record PageQuery(
        @Field(1) byte[] key,
        @Field(2) byte[] from,
        @Field(3) byte[] until,
        @Field(4) int wantedBytes,
        @Field(value = 5, optional = true) int aheadBytes,
        @Field(value = 6, optional = true) boolean backward,
        @Field(value = 810, optional = true) int maxNameBytes) {
    public PageQuery(byte[] key, byte[] from, byte[] until, int wantedBytes, int aheadBytes, boolean backward) {
        this(key, from, until, wantedBytes, aheadBytes, backward, 0);
    }

    public PageQuery(byte[] key, byte[] from, byte[] until, int wantedBytes, int aheadBytes) {
        this(key, from, until, wantedBytes, aheadBytes, false);
    }

    public PageQuery(byte[] key, byte[] from, byte[] until, int wantedBytes) {
        this(key, from, until, wantedBytes, 0);
    }

    public PageQuery withKey(byte[] otherKey) {
        return new PageQuery(otherKey, from, until, wantedBytes, aheadBytes, backward, maxNameBytes);
    }

    public PageQuery withAheadBytes(int bytes) {
        return new PageQuery(key, from, until, wantedBytes, bytes, backward, maxNameBytes);
    }

    public PageQuery withMaxNameBytes(int bytes) {
        return new PageQuery(key, from, until, wantedBytes, aheadBytes, backward, bytes);
    }

    /** Whether the page between two names has what the asker needs first. */
    public boolean isAnsweredBy(byte[] pageFrom, byte[] pageUntil) {
        return backward
                ? CellNames.compare(pageFrom, until) < 0 && CellNames.compare(until, pageUntil) <= 0
                : CellNames.compare(pageFrom, from) <= 0 && CellNames.compare(from, pageUntil) < 0;
    }

    /** Whether an answer that holds so many bytes should take one more cell. */
    public boolean wants(boolean isBeforeUntil, int bytes) {
        return bytes < (isBeforeUntil ? Math.max(wantedBytes, 1) : aheadBytes);
    }
}
