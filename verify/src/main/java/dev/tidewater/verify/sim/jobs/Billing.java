package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/**
 * Joins each use of a meter with its customer's plan, and then with its region's rate. A row is the number of its version, and a
 * result is its use followed by the two versions that it saw.
 */
public final class Billing {
    public static final String USES = "uses";
    public static final String PLANS = Ledger.INPUT;
    public static final String RATES = "rates";
    public static final String NO_ROW = "none";
    public static final String LATE = "late";
    public static final Output<String, String> BILLS = Output.appends("bills", Codecs.STRING, Codecs.STRING);

    /** How the plans reach their join. Only a table that is read directly has tombstones. */
    public enum PlanRoute {
        DIRECT,
        THROUGH_A_STAGE,
        THROUGH_A_JOIN
    }

    /** @param hasEventTime whether a last stage marks the results that reach it behind its watermark */
    public record Shape(PlanRoute plans, boolean usesPassAStage, boolean hasEventTime) {}

    /** One event. A meter always has the same customer and region, so its uses stay in order all the way. */
    public record Use(int id, String meter, String customer, String region) {
        public static Use parse(String text) {
            String[] words = text.split(" ", -1);
            return new Use(Integer.parseInt(words[0]), words[1], words[2], words[3]);
        }

        public String text() {
            return id + " " + meter + " " + customer + " " + region;
        }
    }

    private Billing() {}

    public static Job job(Shape shape, Partitioner partitioner) {
        Pipeline pipeline = new Pipeline();
        Function<String, Stage.Builder<String, String>> topic = name -> reading(name, shape, partitioner);
        Table<String, String> rates = pipeline.table(topic.apply(RATES));
        Table<String, String> plans = switch (shape.plans()) {
            case DIRECT -> pipeline.table(topic.apply(PLANS));
            case THROUGH_A_STAGE ->
                throughAStage("plan", pipeline.from(topic.apply(PLANS))).byKey().asTable();
            case THROUGH_A_JOIN ->
                pipeline.from(topic.apply(PLANS))
                        .byKey()
                        .join("checked", rates, (plan, _) -> plan)
                        .byKey(Codecs.STRING)
                        .asTable();
        };
        Flow<String, String> uses = pipeline.from(topic.apply(USES));
        Flow<String, String> bills = (shape.usesPassAStage() ? throughAStage("use", uses) : uses)
                .keyBy(use -> Use.parse(use).customer(), Codecs.STRING, Codecs.STRING)
                .join("with-plan", plans, Billing::withRow)
                .keyBy(use -> Use.parse(use).region(), Codecs.STRING, Codecs.STRING)
                .join("with-rate", rates, Billing::withRow);
        if (shape.hasEventTime()) {
            bills = bills.byKey(Codecs.STRING)
                    .process(
                            "timely",
                            (_, bill, context, out) -> out.accept(
                                    context.timestampMillis() > context.timers().watermarkMillis()
                                            ? bill
                                            : bill + " " + LATE));
        }
        bills.to(BILLS);
        return pipeline.job();
    }

    private static Stage.Builder<String, String> reading(String topic, Shape shape, Partitioner partitioner) {
        Stage.Builder<String, String> stage =
                Job.reading(topic, Codecs.STRING, Codecs.STRING).partitionedBy(partitioner);
        return shape.hasEventTime()
                ? stage.eventTime(EventTime.<String>ofRecords(Duration.ZERO).allowingFutureTimes())
                : stage;
    }

    private static Flow<String, String> throughAStage(String name, Flow<String, String> flow) {
        return flow.byKey()
                .reduce(name + "-here", (_, newer) -> newer)
                .byKey()
                .reduce(name + "-there", (_, newer) -> newer);
    }

    private static String withRow(String use, Optional<String> row) {
        return use + " " + row.orElse(NO_ROW);
    }
}
