package dev.tidewater.verify.sim;

import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker runs a join of one key. A row is a number, and a result is the row that its event saw, or 0. */
abstract class StagedJoin extends StagedCounts {
    static final String ROWS = "rows";

    StagedJoin(Job job) {
        super(job);
    }

    /** A job's first event ends the load of its table. */
    @BeforeEach
    void start() {
        startOneWorker();
        produce(INPUT, 0, 0);
        pass(2);
    }

    List<Long> laterResults() {
        return counts().stream().skip(1).toList();
    }

    void produce(String topic, int value, long ageMillis) {
        Entry record = new Entry(Codecs.STRING.encode("key"), Codecs.STRING.encode("" + value), List.of());
        only(topic).produce(List.of(record), world.timeline().wallMillis() - ageMillis, 0);
    }

}
