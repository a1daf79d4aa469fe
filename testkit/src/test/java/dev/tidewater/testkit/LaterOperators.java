package dev.tidewater.testkit;

import static dev.tidewater.testkit.EveryKindOfState.ANSWERS;
import static dev.tidewater.testkit.EveryKindOfState.timeOf;
import static java.time.Duration.ofSeconds;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import java.util.function.Function;

/**
 * As {@link EveryKindOfState}, and on its events, for the state that came after commit 47b3386f1. Old savepoints hold what it did, so what it
 * does must not change.
 */
public final class LaterOperators implements JobProvider {
    /** What a table holds on the way depends on timing, so only the last row of each key is an answer. */
    static final Output<String, String> ROWS = Output.upserts("rows", Codecs.STRING, Codecs.STRING);

    @Override
    public String name() {
        return "later-operators";
    }

    @Override
    public Job job(Parameters parameters) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> events = pipeline.from(Job.reading("events", Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.of(EveryKindOfState::timeOf, ofSeconds(10)).lateTo("late")));

        events.byKey()
                .deduplicate("once", EveryKindOfState::itemOf, Codecs.STRING, Ttl.inEventTime(ofSeconds(60)))
                .map(event -> "once " + event)
                .to(ANSWERS);
        keyed(events, EveryKindOfState::itemOf)
                .inTimeOrder()
                .topN("best", 3, event -> timeOf(event) % 17_000, Codecs.LONG, LaterOperators::scoreOf)
                .map(best -> "best " + best)
                .to(ANSWERS);
        keyed(events, EveryKindOfState::itemOf)
                .window(Windows.sliding(ofSeconds(256), ofSeconds(2)))
                .aggregate("long", Aggregate.count())
                .map(window -> "long " + window.endMillis() + " " + window.value())
                .to(ANSWERS);
        keyed(events.filter(event -> timeOf(event) % 2000 == 0), EveryKindOfState::itemOf)
                .outerIntervalJoin(
                        "near",
                        keyed(events.filter(event -> timeOf(event) % 2000 != 0), EveryKindOfState::itemOf),
                        ofSeconds(-4),
                        ofSeconds(6),
                        (left, right) -> "near " + left + " " + right)
                .to(ANSWERS);

        // Each left row is written once, so those from before a savepoint follow the right table only through the
        // joins' state.
        Table<String, String> rows = tableOf("single", events.filter(event -> timeOf(event) < 30_000), event -> event);
        Table<String, String> latest = tableOf("latest", events, EveryKindOfState::itemOf);
        Table<String, String> early =
                tableOf("early", events.filter(event -> timeOf(event) < 30_000), EveryKindOfState::itemOf);
        rows.join("by-item", latest, EveryKindOfState::itemOf, (left, right) -> left + " " + right, Codecs.STRING)
                .to(ROWS);
        early.join("by-key", latest, (left, right) -> left + " " + right, Codecs.STRING)
                .to(ROWS);
        return pipeline.job();
    }

    private static Table<String, String> tableOf(
            String name, Flow<String, String> events, Function<String, String> key) {
        return keyed(events, key)
                .inTimeOrder()
                .reduce(name, (earlier, later) -> later)
                .byKey()
                .asTable();
    }

    private static KeyedFlow<String, String> keyed(Flow<String, String> events, Function<String, String> key) {
        return events.keyBy(key, Codecs.STRING, Codecs.STRING);
    }

    private static long scoreOf(String event) {
        return timeOf(event) * 37 % 101_000;
    }
}
