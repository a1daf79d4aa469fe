package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.verify.sim.ports.SimTransaction;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A job starts with counts, and with an erasure whose table it has yet to read, as after an import. Ann was deleted and signed up again before her
 * first use, and Bob stands deleted.
 */
class ImportedErasureTest extends StagedResults {
    private final long longAgoMillis = nowMillis();

    ImportedErasureTest() {
        super(job());
        pass(600);
        startOneWorker();
        useAndMoveTime();
    }

    @Test
    void annKeepsHerCountIfTheTablesWatermarkIsAheadOfTheCounts() {
        write(ROWS, "other", "signed up");
        pass(5);

        assertThat(countsAfterStartingFrom(saveAndLoseTheJob())).containsExactlyInAnyOrder("ann 2", "bob 1");
    }

    @Test
    void alsoIfThereIsNoWatermark() throws IOException {
        SavepointId saved = saveAndLoseTheJob();
        forgetWatermarks(/* isTableAdded= */ true);
        write(INPUT, "a meter", "other");

        assertThat(countsAfterStartingFrom(saved)).containsExactlyInAnyOrder("ann 2", "bob 1");
    }

    /** The import then says that the counts are from before the deletion. */
    @Test
    void butNotIfTheStateHasAlwaysHadItsErasure() throws IOException {
        SavepointId saved = saveAndLoseTheJob();
        forgetWatermarks(/* isTableAdded= */ false);

        assertThat(countsAfterStartingFrom(saved)).containsExactlyInAnyOrder("ann 1", "bob 1");
    }

    private List<String> countsAfterStartingFrom(SavepointId saved) {
        List<String> before = customersCounts();
        assertThat(before).containsExactlyInAnyOrder("ann 1", "bob 1");
        cluster.kafka().recreate(ROWS, 1);
        write(only(ROWS), "ann", null, longAgoMillis);
        write(only(ROWS), "bob", null, longAgoMillis);
        write(only(ROWS), "other", "signed up", longAgoMillis + 1_000);
        // It keeps the row that follows from the job for a while.
        SimTransaction open = new SimTransaction(world, only(ROWS));
        open.send(new Entry(TEXT.encode("other"), TEXT.encode("aborted"), List.of()));
        write(only(ROWS), "ann", "signed up again", longAgoMillis + 2_000);

        restore(saved, true);
        pass(20);
        open.abort();
        pass(10);
        useAndMoveTime();

        assertThat(problems()).isEmpty();
        return customersCounts().subList(before.size(), customersCounts().size());
    }

    private List<String> customersCounts() {
        return results().stream().filter(count -> !count.startsWith("other")).toList();
    }

    private void useAndMoveTime() {
        write(INPUT, "a meter", "ann");
        write(INPUT, "a meter", "bob");
        pass(5);
        write(INPUT, "a meter", "other");
        write(ROWS, "other", "signed up");
        pass(10);
    }

    private void forgetWatermarks(boolean isTableAdded) throws IOException {
        Catalog catalog = new Catalog(cluster.store().connect("operator"));
        Savepoint taken = catalog.list().getFirst().manifest().orElseThrow();
        List<Checkpoint> parts = taken.parts().stream()
                .map(part -> part.advancedTo(part.offset(), WatermarkRule.NONE))
                .toList();
        List<Savepoint.Input> inputs = taken.inputs().stream()
                .map(input -> isTableAdded && input.topic().equals(ROWS)
                        ? input.withPast(input.past().withBegun(false))
                        : input)
                .toList();
        catalog.publish(new Savepoint(
                taken.id(), taken.job(), taken.label(), taken.takenMillis(), inputs, taken.writers(), parts));
    }

    private static Job job() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed(INPUT))
                .keyBy(customer -> customer, TEXT, TEXT)
                .erasedBy(pipeline.table(timed(ROWS)))
                .aggregate("count", Aggregate.count())
                .toRecords(RESULTS, (customer, count) -> OutputRecord.of(customer, customer + " " + count));
        return pipeline.job();
    }

    private static Stage.Builder<String, String> timed(String topic) {
        return Job.reading(topic, TEXT, TEXT)
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late"));
    }
}
