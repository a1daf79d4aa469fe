package dev.tidewater.api.spi;

import dev.tidewater.api.Scan;
import java.util.function.Function;
import java.util.function.Predicate;

/** Lets a scan of state that expires leave out what has expired. */
final class Scans {
    private Scans() {}

    /** @param whole has been neither reversed nor limited */
    static <T, R> Scan<R> select(Scan<T> whole, Predicate<T> wanted, Function<T, R> change) {
        return Scan.of(backward -> (backward ? whole.descending() : whole)
                .stream().filter(wanted).map(change).iterator());
    }
}
