package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Case;
import java.util.Locale;
import java.util.stream.Stream;

/** What an operator has told a join to go by, where the timestamps of an event and a change contradict their arrival in Kafka. */
public enum JoinOrder {
    /** An event sees the changes that are stamped no later than itself. */
    @Case(1)
    STAMPS,

    /** An event sees the changes that reached Kafka before it. */
    @Case(2)
    ARRIVAL;

    /** @throws IllegalArgumentException if no order has that {@link #word} */
    public static JoinOrder named(String word) {
        return Stream.of(values())
                .filter(order -> order.word().equals(word))
                .findAny()
                .orElseThrow(() ->
                        new IllegalArgumentException("a join goes by stamps or by arrival, not by '" + word + "'"));
    }

    /** As commands and exports spell it. */
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
