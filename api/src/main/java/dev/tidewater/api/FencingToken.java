package dev.tidewater.api;

import java.util.Comparator;
import java.util.HexFormat;

/**
 * Orders one key's requests to {@linkplain Service#fenced services}. Each has a higher token than all that the key's present owner has
 * made before it, and than any that an earlier owner has made or will make. Tokens of different keys or stages say nothing about order.
 *
 * @param jobCreatedMillis puts a job from a savepoint after the job that took it; 0 for a job that was created at feature level 0
 * @param epoch rises whenever the key's range is moved, split, merged or recovered
 * @param sequence rises with each request in an epoch, also with a repeated one
 */
public record FencingToken(long jobCreatedMillis, long epoch, long sequence) implements Comparable<FencingToken> {
    private static final Comparator<FencingToken> ORDER = Comparator.comparingLong(FencingToken::jobCreatedMillis)
            .thenComparingLong(FencingToken::epoch)
            .thenComparingLong(FencingToken::sequence);

    @Override
    public int compareTo(FencingToken other) {
        return ORDER.compare(this, other);
    }

    /** The form for another system to store: 48 hexadecimal digits, which sort as the tokens do. */
    @Override
    public String toString() {
        HexFormat hex = HexFormat.of();
        return hex.toHexDigits(jobCreatedMillis) + hex.toHexDigits(epoch) + hex.toHexDigits(sequence);
    }
}
