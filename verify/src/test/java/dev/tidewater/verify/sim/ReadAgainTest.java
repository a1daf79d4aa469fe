package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.controller.log.SchemaHistory;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.GraphDiff;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.Lineage;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A change drops the stage that reads payments, and adds one that bills them from an earlier time. Orders are billed throughout. */
class ReadAgainTest {
    private static final Output<String, String> AUDIT = Output.appends("audit", Codecs.STRING, Codecs.STRING);
    private static final Job ORDERS = copying("orders", "orders", StagedChange.BILLS);
    private static final Job AUDITING = ORDERS.then(copying("payments", "old", AUDIT));
    private static final Job BILLING = ORDERS.then(copying("payments", "new", StagedChange.BILLS));
    private static final InputStarts EARLY = startingAt(new StartAt.Time(0));

    @Test
    void paymentsThatWereNeverBilledAreReadAgain() {
        StagedChange job = startWithOnePayment(AUDITING);

        job.offer(BILLING, List.of("old"), EARLY, List.of("new1", "new2"));

        assertOneBillEach(job);
    }

    @Test
    void thoseThatAnEarlierGraphBilledAreNot() {
        StagedChange job = startWithOnePayment(ORDERS.then(copying("payments", "first", StagedChange.BILLS)));
        job.offer(AUDITING, List.of("first"), startingAt(new StartAt.Resume()), List.of("new1", "new2"));
        job.completeChange();

        job.offer(BILLING, List.of("old"), EARLY, List.of("new3", "new4"));

        assertOneBillEach(job);
    }

    @Test
    void aJobWithAnUnrecordedPastIsRefusedAndBothWaysOnAreOpen() {
        assertThat(withUnrecordedPast(AUDITING, BILLING, EARLY)
                        .obstacle(List.of("old"))
                        .orElseThrow())
                .contains("give --start payments=resume", "drop stage old in a change of its own first");

        assertThat(List.of(
                        withUnrecordedPast(AUDITING, BILLING, startingAt(new StartAt.Resume())),
                        withUnrecordedPast(AUDITING, ORDERS, InputStarts.NONE),
                        withUnrecordedPast(ORDERS, BILLING, EARLY)))
                .allSatisfy(diff -> assertThat(diff.obstacle(diff.drops())).isEmpty());
    }

    @Test
    void itIsNotRefusedIfItsRunningCodeBillsThePayments() {
        GraphDiff diff =
                withUnrecordedPast(ORDERS.then(copying("payments", "old", StagedChange.BILLS)), BILLING, EARLY);

        assertThat(diff.obstacle(List.of("old"))).isEmpty();
        assertThat(diff.replacements().predecessorOf("new")).contains("old");
    }

    private static GraphDiff withUnrecordedPast(Job running, Job next, InputStarts starts) {
        JobSchema schema = JobSchema.of(running, List.of());
        Lineage lineage = new SchemaHistory(Optional.empty(), List.of(schema), Optional.of("v0"))
                .with(Code.of(running, "v1", schema))
                .knownLineage();
        return new GraphDiff(schema, running.outputTopics(), lineage, next, starts.kindsIn(next));
    }

    private static StagedChange startWithOnePayment(Job first) {
        StagedChange job = new StagedChange(first, first);
        job.start(2);
        job.send("payments", "ann", "early");
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        return job;
    }

    private static void assertOneBillEach(StagedChange job) {
        job.await("the change", job::hasChanged);
        job.send("payments", "ann", "later");
        job.await("the later bill", () -> job.bills.contains("later"));
        assertThat(job.bills).containsExactly("early", "later");
    }

    private static InputStarts startingAt(StartAt start) {
        return new InputStarts(Map.of("payments", start), Optional.empty());
    }

    private static Job copying(String topic, String stage, Output<String, String> output) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING)
                .named(stage)
                .writing(output)
                .process((key, value, context) -> context.emit(output, key, value));
    }
}
