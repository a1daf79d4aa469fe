package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running count gains an erasure by a table of customers, which has long had its history. */
class AddedErasureTest {
    private StagedChange staged = new StagedChange(job(false, true), job(true, true));

    @Test
    void aCustomersCountGoesOn() {
        staged.send("customers", "ann", "signed up");

        assertThat(countsOfAnnAroundTheChange()).containsExactly("1", "2");
    }

    @Test
    void alsoIfSheWasDeletedAndSignedUpAgainBeforeHerFirstUse() {
        staged.send("customers", "ann", "signed up");
        pass(1);
        staged.send("customers", "ann", null);
        pass(1);
        staged.send("customers", "ann", "signed up again");

        assertThat(countsOfAnnAroundTheChange()).containsExactly("1", "2");
    }

    @Test
    void butItBeginsAnewIfSheStandsDeleted() {
        staged.send("customers", "ann", "signed up");
        pass(1);
        staged.send("customers", "ann", null);

        assertThat(countsOfAnnAroundTheChange()).containsExactly("1", "1");
    }

    @ParameterizedTest
    @CsvSource({"true, 2", "false, 1"})
    void theSameHoldsIfTheCountHadNoEventTime(boolean signsUpAgain, String count) {
        staged = new StagedChange(job(false, false), job(true, true));
        staged.send("customers", "ann", "signed up");
        pass(1);
        staged.send("customers", "ann", null);
        pass(1);
        if (signsUpAgain) {
            staged.send("customers", "ann", "signed up again");
        }

        assertThat(countsOfAnnAroundTheChange()).containsExactly("1", count);
    }

    /** A count does not wait for the watermark until it has an erasure. */
    @Test
    void alsoIfAQuietPartitionKeepsTheWatermarkBehindTheDeletion() {
        staged.start(1);
        moveTime();
        staged.send("customers", "ann", null);
        pass(1);
        staged.send("customers", "ann", "signed up again");

        assertThat(countsOfAnnAround(() -> pass(5))).containsExactly("1", "2");
    }

    private List<String> countsOfAnnAroundTheChange() {
        staged.start(1);
        return countsOfAnnAround(this::moveTime);
    }

    private List<String> countsOfAnnAround(Runnable beforeTheChange) {
        pass(10);
        staged.send("uses", "a meter", "ann");
        beforeTheChange.run();

        staged.offer(job(true, true), List.of(), InputStarts.NONE, List.of("new"));
        staged.completeChange();
        moveTime();
        staged.send("uses", "a meter", "ann");
        moveTime();

        return staged.bills.stream()
                .filter(bill -> bill.startsWith("ann "))
                .map(bill -> bill.substring("ann ".length()))
                .toList();
    }

    private void moveTime() {
        pass(5);
        IntStream.range(0, 12).forEach(other -> {
            staged.send("uses", "meter " + other, "other");
            staged.send("customers", "customer " + other, "signed up");
        });
        pass(10);
    }

    private void pass(long seconds) {
        staged.world.timeline().runFor(seconds * Timeline.SECONDS);
    }

    private static Job job(boolean erases, boolean hasEventTime) {
        Pipeline pipeline = new Pipeline();
        KeyedFlow<String, String> uses = pipeline.from(
                        hasEventTime ? timed("uses") : Job.reading("uses", Codecs.STRING, Codecs.STRING))
                .keyBy(customer -> customer, Codecs.STRING, Codecs.STRING);
        (erases ? uses.erasedBy(pipeline.table(timed("customers"))) : uses)
                .aggregate("count", Aggregate.count())
                .toRecords(StagedChange.BILLS, (customer, count) -> OutputRecord.of(customer, customer + " " + count));
        return pipeline.job();
    }

    private static Stage.Builder<String, String> timed(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late"));
    }
}
