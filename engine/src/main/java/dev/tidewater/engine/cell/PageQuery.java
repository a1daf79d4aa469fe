package dev.tidewater.engine.cell;

/**
 * Asks for a key's cells between two names of one state. The answer is a page that contains {@code from}. It may end
 * before {@code until} once it holds {@code wantedBytes}, and may reach further either way where that costs nothing.
 */
public record PageQuery(byte[] key, byte[] from, byte[] until, int wantedBytes) {}
