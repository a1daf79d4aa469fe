package dev.tidewater.verify.chaos.shop;

import org.jspecify.annotations.Nullable;

/** A count of amounts, and a digest that depends on each of them and on their order. */
record Tally(long steps, long digest) {
    static Tally parse(@Nullable String text) {
        if (text == null) {
            return new Tally(0, 0);
        }
        String[] words = text.split(" ", 2);
        return new Tally(Long.parseLong(words[0]), Long.parseLong(words[1]));
    }

    Tally plus(long amount) {
        return new Tally(steps + 1, digest * 1_000_003 + amount);
    }

    String text() {
        return steps + " " + digest;
    }
}
