package dev.tidewater.verify.sim.twins;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.WindowUpdate;
import dev.tidewater.api.flow.Windows;
import java.util.stream.IntStream;

/** Adds a graph's {@link Extra} to its pipeline. */
record ExtraGraph(Graph graph, Pipeline pipeline) {
    static final Output<String, String> OUTPUT = Output.appends("extras", Codecs.STRING, Codecs.STRING);

    private static final String NAME = "extra";

    void attachTo(Flow<String, String> results) {
        switch (graph.extra()) {
            case NONE -> {}
            case DEDUPLICATION ->
                ordered(results)
                        .deduplicate(NAME, Extra::idOf, Codecs.LONG, Ttl.inEventTime(Step.LIFETIME))
                        .to(OUTPUT);
            case OUTER_INTERVAL_JOIN ->
                keyed(results)
                        .outerIntervalJoin(
                                NAME,
                                pipeline.from(graph.readingFor(NAME, Script.PAYMENTS)
                                                .eventTime(Graph.byField()))
                                        .filter(Script::counts)
                                        .byKey(),
                                Step.GAP.negated(),
                                Step.WINDOW,
                                Extra::both)
                        .to(OUTPUT);
            case TOP_N ->
                ordered(results)
                        .topN(NAME, Extra.TOP, Extra::idOf, Codecs.LONG, Step::amountOf)
                        .map(Object::toString)
                        .to(OUTPUT);
            case LONG_SLIDING_WINDOW ->
                keyed(results)
                        .window(Windows.sliding(Extra.LONG_WINDOW, Extra.SHORT_SLIDE))
                        .aggregate(NAME, Aggregate.sum(Step::amountOf))
                        .map(window -> Step.total(window.startMillis(), window.value()))
                        .to(OUTPUT);
            case COMBINED_TOTAL ->
                underOneKey(results)
                        .combined()
                        .aggregate(NAME, Aggregate.sum(Step::amountOf))
                        .map(String::valueOf)
                        .to(OUTPUT);
            case COMBINED_UPDATES ->
                underOneKey(results)
                        .window(Windows.tumbling(Step.WINDOW))
                        .withUpdates()
                        .earlyEvery(Step.GAP)
                        .aggregate(NAME, Aggregate.sum(Step::amountOf))
                        .filter(update -> update.kind() != WindowUpdate.Kind.EARLY)
                        .toRecords(
                                OUTPUT, (_, update) -> OutputRecord.of("" + update.startMillis(), "" + update.value()));
            case TABLE_JOIN ->
                table(Script.PLANS)
                        .outerJoin(NAME, table(Script.CUSTOMERS), Extra::both, Codecs.STRING)
                        .to(OUTPUT);
            case FOREIGN_KEY_JOIN -> plansWithCustomers().to(OUTPUT);
            case CROWDED_FOREIGN_KEY_JOIN ->
                pipeline.from(graph.readingFor(NAME, Script.PAYMENTS))
                        .filter(Script::counts)
                        .flatMap(payment -> IntStream.range(0, Extra.ROWS_PER_PAYMENT)
                                .mapToObj(number -> payment + "." + number)
                                .toList())
                        .keyBy(row -> row, Codecs.STRING, Codecs.STRING)
                        .asTable()
                        .leftJoin(NAME, table(Script.CUSTOMERS), Extra::crowdOf, Step::joined, Codecs.STRING)
                        .to(OUTPUT);
            case TOP_N_OF_A_TABLE ->
                plansWithCustomers()
                        .topN("top", Extra.TOP, Extra::groupOf, Codecs.STRING, Step::amountOf)
                        .map(Object::toString)
                        .to(OUTPUT);
        }
    }

    private KeyedFlow<String, String> keyed(Flow<String, String> results) {
        return graph.recipe().endsWith(Step.REKEY)
                ? results.keyBy(Step::newKeyOf, Codecs.STRING, Codecs.STRING)
                : results.byKey(Codecs.STRING);
    }

    private static KeyedFlow<String, String> underOneKey(Flow<String, String> results) {
        return results.keyBy(_ -> Extra.HOT_KEY, Codecs.STRING, Codecs.STRING);
    }

    private KeyedFlow<String, String> ordered(Flow<String, String> results) {
        return graph.recipe().isOrdered() ? keyed(results) : keyed(results).inTimeOrder();
    }

    private Table<String, String> plansWithCustomers() {
        return table(Script.PLANS)
                .leftJoin(
                        NAME,
                        table(Script.CUSTOMERS),
                        plan -> Extra.customerOf(plan).orElse(null),
                        Step::joined,
                        Codecs.STRING);
    }

    private Table<String, String> table(String topic) {
        return pipeline.table(
                graph.recipe().traffic().hasEventTime()
                        ? graph.timedByStamps(NAME, topic)
                        : graph.readingFor(NAME, topic));
    }
}
