package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restore onto another number of partitions must read the unread records' times, and the registry is down. */
class RestoreWithPendingSchemaTest extends StagedCounts {
    private final UnknownSchemas.Framed codec;

    RestoreWithPendingSchemaTest() {
        UnknownSchemas.Framed framed = new UnknownSchemas.Framed();
        super(Job.reading(INPUT, Codecs.STRING, framed)
                .eventTime(EventTime.of(Long::longValue, Duration.ZERO).lateTo("late"))
                .process((_, _, _) -> {}));
        this.codec = framed;
    }

    @Test
    void itWaitsAndThenRefusesToMakeARecordLate() {
        cluster.kafka().recreate(INPUT, 2);
        startOneWorker();
        long nowMillis = world.timeline().wallMillis();
        send(keyIn(0), UnknownSchemas.OLD, nowMillis - 3000);
        send(keyIn(1), UnknownSchemas.OLD, nowMillis - 1000);
        SavepointId savepoint = saveAndDestroy();
        cluster.kafka().recreate(INPUT, 3);
        send(keyIn(0), UnknownSchemas.NEW, nowMillis - 2000);
        codec.pending = Optional.of(UnknownSchemaException.pending("the registry is down"));

        List<String> refusals = new ArrayList<>();
        cluster.startFrom(
                new Origin(savepoint, JobSchema.of(cluster.job(), List.of()), true, refusals::add).allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        pass(30);
        assertThat(refusals).isEmpty();
        codec.knowsNew = () -> true;
        pass(30);

        assertThat(refusals).isNotEmpty().allMatch(why -> why.contains("would be late"));
    }

    private SavepointId saveAndDestroy() {
        pass(5);
        return saveAndLoseTheJob();
    }

    private String keyIn(int partitionOfTwo) {
        return IntStream.range(0, 100)
                .mapToObj(i -> "k" + i)
                .filter(key -> scenario.partitionOf(key, 2) == partitionOfTwo)
                .findFirst()
                .orElseThrow();
    }

    private void send(String key, int id, long millis) {
        var partitions = cluster.kafka().partitions(INPUT);
        Entry record = new Entry(Codecs.STRING.encode(key), UnknownSchemas.frame(id, millis), List.of());
        partitions
                .get(scenario.partitionOf(key, partitions.size()))
                .produce(List.of(record), world.timeline().wallMillis(), 0);
    }
}
