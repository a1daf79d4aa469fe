package dev.tidewater.engine.protocol;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.checkpoint.RecoveryPoint;
import dev.tidewater.engine.checkpoint.Restatement;
import java.util.List;
import java.util.Optional;

/**
 * What a worker tells the controller with each heartbeat.
 *
 * @param restatement the last one that counted
 * @param released closing checkpoints whose outputs are published, until the controller has logged them
 * @param stalledMillis how long its commit in flight, or a release, has been waiting for Kafka
 * @param vitals about once a second
 */
public record Report(
        Stance stance,
        Restatement restatement,
        RecoveryPoint recoveryPoint,
        List<Checkpoint> released,
        List<RangeStatus> ranges,
        long stalledMillis,
        Counters counters,
        List<String> problems,
        Optional<Vitals> vitals) {}
