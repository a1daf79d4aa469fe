package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Either;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** An import with a file of offsets brings records that waited for their turns, but not what their ranges knew of turns. */
class ImportedHeldRecordsOrderTest extends StagedPrices {
    private static final String OTHER = "other";

    ImportedHeldRecordsOrderTest() {
        super(job());
    }

    @Test
    void theyComeBeforeTheBacklogAndAreNotLate() throws IOException {
        Runnable mend = cluster.kafka().takeOffline(OTHER);
        pass(2);
        price("key", "2");
        write(INPUT, "key", "1", 0);
        write(INPUT, "key", "2", 0);
        SavepointId saved = saveAndLoseTheJob();
        assertThat(laterResults()).isEmpty();
        forgetTurnsOf(saved);
        mend.run();
        write(INPUT, "key", "3", 0);
        write(OTHER, "key", "4", 0);

        restore(saved, false);

        assertThat(laterResults()).startsWith(1L, 2L).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
        assertThat(problems()).isEmpty();
    }

    /** As the import does. */
    private void forgetTurnsOf(SavepointId id) throws IOException {
        Catalog catalog = new Catalog(cluster.store().connect("operator"));
        Savepoint taken = catalog.list().getFirst().manifest().orElseThrow();
        catalog.publish(new Savepoint(
                id,
                taken.job(),
                taken.label(),
                taken.takenMillis(),
                taken.inputs(),
                taken.writers(),
                taken.parts().stream()
                        .map(ImportedHeldRecordsOrderTest::imported)
                        .toList()));
    }

    private static Checkpoint imported(Checkpoint part) {
        Optional<BroadcastPast> past = part.broadcastPast().filter(BroadcastPast::mayHoldRecords);
        return part.withBroadcastPast(past.map(_ -> BroadcastPast.NONE.holdingRecords()));
    }

    /** A result is its event's number, which is negative if it was late. */
    private static Job job() {
        Pipeline pipeline = new Pipeline();
        read(INPUT, pipeline)
                .connect(read(OTHER, pipeline))
                .<Long>process("met", (_, event, context, out) -> {
                    long number = Long.parseLong(
                            switch (event) {
                                case Either.Left<String, String>(String text) -> text;
                                case Either.Right<String, String>(String text) -> text;
                            });
                    out.accept(context.timers().isLate(context.timestampMillis()) ? -number : number);
                })
                .join(PRICES, _ -> "key", (number, _) -> number)
                .to(COUNTS);
        return pipeline.job();
    }

    private static KeyedFlow<String, String> read(String topic, Pipeline pipeline) {
        return pipeline.from(Job.reading(topic, Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late")))
                .keyBy(_ -> "key", Codecs.STRING, Codecs.STRING);
    }
}
