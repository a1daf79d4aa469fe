package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import org.junit.jupiter.api.Test;

/** A stream is joined with two tables. A restored job has the first, and must load the second. Each result has a digit from each. */
class AddedTableTest extends StagedRows {
    private static final String ITEMS = "items";

    AddedTableTest() {
        super(joiningTwice());
    }

    @Test
    void theBacklogSeesTheKeptTableAsOfItsTimeAndTheOtherWhole() {
        startOneWorker();
        setRow("ann", 1);
        lookUp("ann");
        SavepointId saved = saveAndLoseTheJob();
        cluster.kafka().recreate(ITEMS, 1);
        lookUp("ann");
        write(ITEMS, "ann", 7, nowMillis());
        setRow("ann", 2);

        restore(saved, true);

        assertHealthyWith(10L, 17L);
    }

    private static Job joiningTwice() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                .byKey()
                .join(
                        "first",
                        pipeline.table(Job.reading(ROWS, Codecs.STRING, Codecs.STRING)),
                        (_, row) -> row.orElse("0"))
                .byKey(Codecs.STRING)
                .join(
                        "second",
                        pipeline.table(Job.reading(ITEMS, Codecs.STRING, Codecs.STRING)),
                        (row, item) -> Long.parseLong(row + item.orElse("0")))
                .to(COUNTS);
        return pipeline.job();
    }
}
