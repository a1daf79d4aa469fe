package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.engine.storage.schema.KeySchemaId;
import dev.tidewater.engine.wire.Field;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * What a worker tells the controller with each heartbeat.
 *
 * @param restatement the last one that counted
 * @param released closing checkpoints that have been handed over, until the controller has logged them
 * @param stalledMillis how long its commit in flight, or a release, has been waiting for Kafka
 * @param vitals about once a second
 * @param skippedTimers the nonces of the standing remedies whose timers it has skipped, in commits that count
 * @param throttled whether a client quota of Kafka's explains a wait
 * @param commitTimeoutMillis long enough to make a commit and publish its outputs, going by the last few
 * @param stuckOutputs some partitions that have taken nothing from it for a while, though its commits count
 * @param outputRefused whether Kafka answers for such a partition, and would hold up any other publisher too
 * @param fault that its store does not answer or its disk takes no writes, by checks that would fare no better on a spare
 * @param lostOutputs what outputs had acknowledged to this term and no longer have
 * @param fallbacks now and then, checkpoints with no spans whose outputs are published
 * @param unjournaledReceipts all of the term's once its journal is waived, since no closer will find them there
 * @param unreachedInputs some that this process has failed to read, in this term or an earlier one, and still does not get through to
 * @param repeats where late copies of its results have been written
 * @param lateCopies all that it watches for, if it has a release or a fallback. The job can go on from those with no journal to find them in
 * @param pendingOutputs what it knows of them, and its assignment does not
 * @param scatteredOutputs the topics in which its results need not keep to its scope
 * @param keySchemas those that it writes, and that its assignment does not list
 * @param isStoreBacklogEndless whether it makes changes about as fast as it uploads them, or faster
 * @param idleUntilWatermark if it has long had no event, the lowest watermark that a timer of its later stages waits for
 * @param settledFloors now and then, for each topic between stages
 * @param checkup each is sent once
 * @param leftoverFiles the {@linkplain #hashOfFile hashes} of those that earlier terms left on its disk, while it has no ranges
 */
public record Report(
        @Field(1) Readiness stance,
        @Field(2) Restatement restatement,
        @Field(3) RecoveryPoint recoveryPoint,
        @Field(4) List<Checkpoint> released,
        @Field(5) List<RangeStatus> ranges,
        @Field(6) long stalledMillis,
        @Field(7) Counters counters,
        @Field(200) List<Problem> problems,
        @Field(9) Optional<Vitals> vitals,
        @Field(10) List<Long> skippedTimers,
        @Field(15) StoreCheck store,
        @Field(53) Optional<ScrubStatus> scrub,
        @Field(20) boolean throttled,
        @Field(21) long commitTimeoutMillis,
        @Field(12) List<OutputDoubt> outputDoubts,
        @Field(22) List<Partition> stuckOutputs,
        @Field(value = 23, optional = true) boolean outputRefused,
        @Field(71) Optional<String> fault,
        @Field(33) List<Receipt> lostOutputs,
        @Field(34) List<Checkpoint> fallbacks,
        @Field(90) List<Receipt> unjournaledReceipts,
        @Field(91) List<Partition> unreachedInputs,
        @Field(95) List<LateCopy.Repeat> repeats,
        @Field(160) List<LateCopy> lateCopies,
        @Field(150) List<UnreadTime> unreadTimes,
        @Field(250) List<VerdictReport> verdicts,
        @Field(260) List<PendingOutputs> pendingOutputs,
        @Field(321) List<Demand> demands,
        @Field(322) List<Integer> leftoverFiles,
        @Field(261) List<String> scatteredOutputs,
        @Field(320) List<KeySchema> keySchemas,
        @Field(value = 400, optional = true) boolean isStoreBacklogEndless,
        @Field(340) Optional<Long> idleUntilWatermark,
        @Field(510) List<TopicFloors> settledFloors,
        @Field(350) Optional<Checkup> checkup) {

    /** The id in a schema registry that an output's keys are written with. */
    public record KeySchema(
            @Field(1) String topic, @Field(2) KeySchemaId id) {}

    /** A few bytes stand for a name, since a collision can only make a plan a little worse. */
    public static int hashOfFile(String name) {
        return Keys.hash(name.getBytes(StandardCharsets.UTF_8));
    }
}
