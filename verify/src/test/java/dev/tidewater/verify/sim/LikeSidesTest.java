package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.CodecHistory;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.Vouching;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** One topic has orders and payments, which two filters tell apart. A stored record says only whether it is left or right. */
class LikeSidesTest {
    private static final Job RUNNING = pairing("order", "payment", "uses", false);

    private final StagedChange job = new StagedChange(RUNNING, RUNNING);

    @Test
    void aBuildThatMayHaveSwappedThemIsRefusedAndTheStoredOrderIsStillPaired() {
        job.start(2);
        job.send("uses", "ann", "order 1");
        job.world.timeline().runFor(5 * Timeline.SECONDS);

        Job swapped = pairing("payment", "order", "uses", false);
        job.offer(swapped, List.of(), InputStarts.NONE, List.of("new1"));
        job.awaitProblem(UpgradeProblem.CODE_REFUSED, "give --same-fields paired");
        job.send("uses", "ann", "payment 1");

        job.await("the pair", () -> !job.bills.isEmpty());
        assertThat(job.bills).containsExactly("order 1, payment 1");
    }

    @Test
    void theAdvisedWordLetsItInAndTheSameBuildNeedsNone() {
        Code next = Code.of(RUNNING, "v2", List.of());

        assertThat(doubtAbout(next, RUNNING)).isPresent();
        assertThat(doubtAbout(next.withSameFields(List.of("paired")), RUNNING)).isEmpty();
        assertThat(doubtAbout(Code.of(RUNNING, "v1", List.of()), RUNNING)).isEmpty();
    }

    @Test
    void sidesThatDifferInTheirTopicsOrTheirCodecsNeedNoWord() {
        assertThat(List.of(pairing("order", "payment", "paid", false), pairing("order", "payment", "uses", true)))
                .allMatch(code -> doubtAbout(Code.of(code, "v2", JobSchema.of(code, List.of())), code)
                        .isEmpty());
    }

    @Test
    void norDoSidesThatAreStillTheSameTwoStages() {
        Job running = pairingStages("orders", "payments");

        assertThat(doubtAbout(Code.of(running, "v2", List.of()), running)).isEmpty();
        assertThat(doubtAbout(Code.of(pairingStages("paid", "ordered"), "v2", List.of()), running))
                .isPresent();
    }

    @Test
    void norDoesAJoinByForeignKeyAfterAnImport() {
        Pipeline pipeline = new Pipeline();
        Function<String, Table<String, String>> table =
                topic -> pipeline.table(Job.reading(topic, Codecs.STRING, Codecs.STRING));
        table.apply("uses")
                .join("paired", table.apply("plans"), use -> use, String::concat, Codecs.STRING)
                .to(StagedChange.BILLS);
        Code code = Code.of(pipeline.job(), "v1", List.of());
        Vouching imported = new Vouching(
                CodecHistory.NONE,
                List.of(code.schema()),
                List.of(),
                List.of(Checkpoint.empty(new Epoch(0), Range.whole(0), 0)),
                _ -> code.schema().stageNames().indexOf("paired"));

        assertThat(imported.doubtAbout(code)).isEmpty();
    }

    @Test
    void aSideThatBecomesAnOuterOneNeedsAWordForTheRecordsThatWait() {
        Pipeline pipeline = new Pipeline();
        side(pipeline, "orders")
                .leftIntervalJoin(
                        "paired", side(pipeline, "payments"), Duration.ZERO, Duration.ofHours(1), (one, _) -> one)
                .to(StagedChange.BILLS);
        Job outer = pipeline.job();
        Code next = Code.of(outer, "v2", List.of());
        Job inner = pairingStages("orders", "payments");

        assertThat(doubtAbout(next, inner).orElseThrow()).contains("never reported", "--same-fields paired");
        assertThat(doubtAbout(next.withSameFields(List.of("paired")), inner)).isEmpty();
        assertThat(doubtAbout(next, outer)).isEmpty();
    }

    private static KeyedFlow<String, String> side(Pipeline pipeline, String name) {
        return pipeline.from(Job.reading("uses", Codecs.STRING, Codecs.STRING)
                        .named(name)
                        .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late")))
                .byKey();
    }

    private static Job pairingStages(String left, String right) {
        Pipeline pipeline = new Pipeline();
        side(pipeline, left)
                .intervalJoin(
                        "paired", side(pipeline, right), Duration.ZERO, Duration.ofHours(1), (one, two) -> one + two)
                .to(StagedChange.BILLS);
        return pipeline.job();
    }

    private static Optional<String> doubtAbout(Code next, Job running) {
        Code first = Code.of(running, "v1", List.of());
        return new Vouching(
                        CodecHistory.NONE.with(first),
                        List.of(first.schema()),
                        List.of(first.schema()),
                        List.of(Checkpoint.empty(new Epoch(0), Range.whole(0), 0)),
                        _ -> next.schema().stageNames().indexOf("paired"))
                .doubtAbout(next);
    }

    private static Job pairing(String left, String right, String rightTopic, boolean isRightNumeric) {
        Pipeline pipeline = new Pipeline();
        Function<String, Flow<String, String>> from =
                topic -> pipeline.from(Job.reading(topic, Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.<String>ofRecords(Duration.ZERO)
                                .idleAfter(Duration.ofSeconds(2))
                                .lateTo("late")));
        Flow<String, String> lefts = from.apply("uses");
        Flow<String, String> rights = rightTopic.equals("uses") ? lefts : from.apply(rightTopic);
        Flow<String, String> chosen = rights.filter(use -> use.startsWith(right));
        KeyedFlow<String, ?> other = isRightNumeric ? chosen.map(String::length).byKey(Codecs.INT) : chosen.byKey();
        lefts.filter(use -> use.startsWith(left))
                .byKey(Codecs.STRING)
                .intervalJoin(
                        "paired", other, Duration.ofHours(-1), Duration.ofHours(1), (one, two) -> one + ", " + two)
                .to(StagedChange.BILLS);
        return pipeline.job();
    }
}
