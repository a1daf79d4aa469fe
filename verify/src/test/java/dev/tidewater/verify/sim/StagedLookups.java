package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * A job prices events or windows by a broadcast table. The price is the time at which it was set, and an event is the time at which it was sent, so a
 * result shows whether it has the price of its own time.
 */
class StagedLookups extends StagedResults {
    static final BroadcastTable<String, String> PRICES = new BroadcastTable<>(ROWS, TEXT, TEXT);
    static final String PRICE = "price";

    /** A round lasts a second. It begins with a change of the price, and has its events in the middle. */
    static final long HALF_A_ROUND_MILLIS = 500;

    /** @param dueMillis when Kafka got the event, or the event that closed the window */
    record Priced(long dueMillis, long priceMillis) {
        boolean isLater() {
            return priceMillis > dueMillis;
        }

        boolean hasMissedAChange() {
            return priceMillis < dueMillis - HALF_A_ROUND_MILLIS;
        }
    }

    StagedLookups(Job job) {
        super(job);
    }

    static Job pricing(Function<Pipeline, Flow<String, String>> dueTimes) {
        Pipeline pipeline = new Pipeline();
        dueTimes.apply(pipeline)
                .join(PRICES, _ -> PRICE, (due, price) -> word(due, 0) + " " + price.orElse("0"))
                .to(RESULTS, _ -> "key");
        return pipeline.job();
    }

    static Job pricingEvents() {
        return pricing(StagedLookups::events);
    }

    /** Each round's window is closed by the next round's events. */
    static Job pricingWindows() {
        return pricing(pipeline -> timedEvents(pipeline)
                .byKey()
                .window(Windows.tumbling(Duration.ofSeconds(1)))
                .aggregate("window", Aggregate.count())
                .map(window -> "" + (window.endMillis() + HALF_A_ROUND_MILLIS)));
    }

    static Flow<String, String> events(Pipeline pipeline) {
        return pipeline.from(Job.reading(INPUT, TEXT, TEXT));
    }

    static Flow<String, String> timedEvents(Pipeline pipeline) {
        return pipeline.from(Job.reading(INPUT, TEXT, TEXT)
                .eventTime(EventTime.<String>of(event -> number(event, 0), Duration.ZERO)
                        .lateTo("late")));
    }

    void start() {
        setThePrice();
        startOneWorker();
        rounds(3);
    }

    void rounds(int count) {
        rounds(count, () -> use("key"));
    }

    void rounds(int count, Runnable events) {
        passMillis(Math.floorMod(-nowMillis(), 1_000));
        for (int round = 0; round < count; round++) {
            setThePrice();
            passMillis(HALF_A_ROUND_MILLIS);
            events.run();
            passMillis(HALF_A_ROUND_MILLIS);
        }
    }

    void setThePrice() {
        write(ROWS, PRICE, "" + nowMillis());
    }

    void use(String key) {
        useByASlowClock(key, 0);
    }

    void useByASlowClock(String key, long behindMillis) {
        write(partitionOf(INPUT, key), key, "" + nowMillis(), nowMillis() - behindMillis);
    }

    /** The results of a healthy job that have the price of another time. It must have this many results in all. */
    List<Priced> mispriced(int results) {
        return priced(results).stream()
                .filter(result -> result.isLater() || result.hasMissedAChange())
                .toList();
    }

    List<Priced> priced(int results) {
        return healthyResults(results).stream()
                .map(result -> new Priced(number(result, 0), number(result, 1)))
                .toList();
    }

    /** Says only how many they are, since they may be thousands. */
    static void assertNone(List<Priced> mispriced) {
        assertThat(mispriced.stream().filter(Priced::isLater).count())
                .as("results with a later price")
                .isZero();
        assertThat(mispriced.size()).as("results that missed a change").isZero();
    }
}
