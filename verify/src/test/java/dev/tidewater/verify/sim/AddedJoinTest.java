package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A job that copies its uses gains a join with a table, whose topic has long had its rows. */
class AddedJoinTest {
    private static final int ROWS = 3_000;

    /** The first code blocks at this use, which so stays in the backlog. */
    private static final String UNPRICED = "unpriced";

    private final StagedChange staged = new StagedChange(job(false), job(true));
    private int uses;
    private boolean hasStalled;
    private boolean isSending = true;

    @Test
    void everyUseFromTheChangeOnFindsItsRowThoughTheTableIsSlowToLoad() {

        IntStream.range(0, ROWS).forEach(row -> staged.send("plans", "c" + row, "plan" + row));
        staged.cluster.overhearControllers((_, message) -> {
            if (!hasStalled
                    && message instanceof Message.Assignment assignment
                    && assignment.layout().graphVersion() > 1) {
                hasStalled = true;
                staged.world
                        .timeline()
                        .after(3 * Timeline.SECONDS, staged.cluster.kafka().takeOffline("plans"));
            }
        });
        staged.start(1);
        keepSending();
        staged.await("a bill", () -> !staged.bills.isEmpty());

        staged.offer(job(true), List.of(), InputStarts.NONE, List.of("new"));

        staged.await(
                "the change",
                () -> staged.operator
                        .status()
                        .filter(job -> job.stages().size() > 1)
                        .isPresent());
        staged.await(
                "joined bills",
                () -> staged.bills.stream().filter(bill -> bill.contains(" ")).count() > 200);
        isSending = false;
        staged.await("every bill", () -> staged.bills.size() >= uses);

        assertThat(hasStalled).isTrue();
        assertThat(staged.bills.stream().map(bill -> bill.split(" ", -1)[0]))
                .doesNotHaveDuplicates()
                .hasSize(uses);
        assertThat(staged.bills).allMatch(bill -> bill.matches("(\\d+)( plan\\1)?"));
    }

    @Test
    void aUseOfTheBacklogGetsARowThatWasDeletedAfterIt() {
        staged.start(1);
        staged.send("plans", "ann", "basic");
        staged.world.timeline().runFor(2 * Timeline.SECONDS);
        staged.send("uses", "ann", UNPRICED);
        staged.world.timeline().runFor(2 * Timeline.SECONDS);
        staged.send("plans", "ann", null);
        staged.world.timeline().runFor(2 * Timeline.SECONDS);

        staged.offer(job(true), List.of(), InputStarts.NONE, List.of("new"));
        staged.completeChange();
        staged.await("the bill", () -> !staged.bills.isEmpty());

        assertThat(staged.bills).containsExactly(UNPRICED + " basic");
    }

    private static Job job(boolean joins) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> uses = pipeline.from(Job.reading("uses", Codecs.STRING, Codecs.STRING));
        (joins
                        ? uses.byKey()
                                .join(
                                        "with-plan",
                                        pipeline.table(Job.reading("plans", Codecs.STRING, Codecs.STRING)),
                                        (use, plan) -> use + " " + plan.orElse("none"))
                        : uses.map(AddedJoinTest::unlessUnpriced))
                .to(StagedChange.BILLS);
        return pipeline.job();
    }

    private static String unlessUnpriced(String use) {
        if (use.equals(UNPRICED)) {
            throw new IllegalStateException("it needs its plan");
        }
        return use;
    }

    /** From the table's last row backwards, so the first uses need the rows that are read last. */
    private void keepSending() {
        if (isSending) {
            int row = ROWS - ++uses;
            staged.send("uses", "c" + row, String.valueOf(row));
            staged.world.timeline().after(20 * Timeline.MILLIS, this::keepSending);
        }
    }
}
