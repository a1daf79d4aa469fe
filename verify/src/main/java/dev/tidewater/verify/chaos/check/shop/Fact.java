package dev.tidewater.verify.chaos.check.shop;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A view, or a sale by one step of a customer's ledger. */
record Fact(long millis, String item, long amount, String customer, int step) {
    static Optional<Fact> parse(@Nullable String value) {
        if (value == null || !value.matches("[0-9]+ [a-z0-9]+ [0-9]+")) {
            return Optional.empty();
        }
        String[] words = value.split(" ", -1);
        return Optional.of(new Fact(Long.parseLong(words[0]), words[1], Long.parseLong(words[2]), "", 0));
    }

    String origin() {
        return customer + " " + step;
    }
}
