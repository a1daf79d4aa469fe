package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.SchemaSelector;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two workers share a partition in which a sender begins to use a schema that the job does not know. */
abstract class UnknownSchemas extends StagedCounts {
    static final int OLD = 1;
    static final int NEW = 2;
    static final int KEYS = 20;
    static final String LATE = "late";
    static final Remedy REJECT = new Remedy.RejectSchema(INPUT, SchemaSelector.of(false, List.of("2"), false));
    static final Remedy LIFT = new Remedy.LiftVerdicts(INPUT);

    /** A time in a registry's framing. */
    static final class Framed implements Codec<Long> {
        BooleanSupplier knowsNew = () -> false;

        /** What it throws instead, while it has no answer about a schema. */
        Optional<UnknownSchemaException> pending = Optional.empty();

        @Override
        public byte[] encode(Long millis) {
            return frame(OLD, millis);
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            int id = ByteBuffer.wrap(bytes).getInt(offset + 1);
            if (id != OLD && !(id == NEW && knowsNew.getAsBoolean())) {
                throw pending.orElseGet(() -> new UnknownSchemaException(header(id), List.of(header(OLD))));
            }
            return ByteBuffer.wrap(bytes).getLong(offset + 5);
        }
    }

    final Framed codec;

    UnknownSchemas(boolean eventTime) {
        Framed framed = new Framed();
        var stage =
                Job.reading(INPUT, Codecs.STRING, framed).deadLetters(REJECTS).writing(COUNTS);
        super((eventTime
                        ? stage.eventTime(
                                EventTime.of(Long::longValue, Duration.ZERO).lateTo(LATE))
                        : stage)
                .process((key, millis, context) -> context.emit(COUNTS, key, millis)));
        this.codec = framed;
    }

    @BeforeEach
    void shareThePartition() {
        startOneWorker();
        cluster.ensureWorkers(2);
        pass(10);
        operator.client().command(new Command.Rescale(2), _ -> {});
        pass(20);
        assertThat(operator.status().orElseThrow().workers())
                .hasSize(2)
                .allMatch(worker -> !worker.ranges().isEmpty());
    }

    @Test
    void aRecordWaitsThroughAFailoverUntilItsSchemaIsKnown() {
        sendRound(NEW);
        restart(cluster.machines());
        pass(60);
        assertThat(problems()).anyMatch(problem -> problem.endsWith("reject-schema --stage in --id 2"));

        codec.knowsNew = () -> true;
        pass(10);

        assertSettled(1, 0);
    }

    @Test
    void aVerdictRejectsOnlyItsSchemaAndOnlyUntilItIsLifted() {
        sendRound(NEW);
        assertThat(order(REJECT).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        restart(cluster.machines());
        pass(60);
        sendRound(NEW);
        assertSettled(2, 2);

        assertThat(order(LIFT).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        sendRound(NEW);
        assertThat(rejected()).isEqualTo(2);
        sendRound(3);
        order(REJECT);
        pass(10);

        assertThat(rejected()).isEqualTo(3);
        assertThat(problems()).anyMatch(problem -> problem.endsWith("--id 3"));
    }

    @Test
    void aVerdictRejectsNothingThatTheJobHasLearnedToRead() {
        order(new Remedy.RejectSchema(INPUT, SchemaSelector.of(false, List.of("1"), true)));
        sendRound(NEW);
        sendRound(3);

        codec.knowsNew = () -> true;
        sendRound(NEW);
        pass(10);

        assertSettled(3, 2);
    }

    @Test
    void noVerdictRejectsARecordWhileItsRegistryIsDown() {
        order(new Remedy.RejectSchema(INPUT, SchemaSelector.of(false, List.of("1"), true)));
        codec.pending = Optional.of(UnknownSchemaException.pending("the registry is down"));
        sendRound(NEW);
        restart(cluster.machines());
        pass(60);
        assertThat(problems()).anyMatch(problem -> problem.endsWith("for a schema: the registry is down"));

        codec.knowsNew = () -> true;
        pass(20);

        assertSettled(1, 0);
    }

    @Test
    void aLookUpIsNoProblemAndCostsLittleMoreThanItTakes() {
        codec.pending = Optional.of(UnknownSchemaException.pending());
        produceRound(NEW);
        pass(2);
        assertThat(problems()).isEmpty();

        int[] askedSince = {0};
        codec.knowsNew = () -> askedSince[0]++ >= 8;
        pass(2);

        assertSettled(1, 0);
    }

    @Test
    void aJobThatStartsFromASavepointKeepsTheVerdict() {
        order(REJECT);
        SavepointId id = saveAndLoseTheJob();

        cluster.startFrom(
                new Origin(id, JobSchema.of(cluster.job(), List.of()), false, Assertions::fail).allowingRepeats());
        rescaleToOne();
        sendRound(NEW);
        pass(20);

        assertSettled(1, 1);
    }

    /** One record of a schema, and then sound ones for every range, which are late if its time counts. */
    void sendRound(int id) {
        produceRound(id);
        pass(10);
    }

    void produceRound(int id) {
        long nowMillis = world.timeline().wallMillis();
        List<Entry> records = IntStream.rangeClosed(0, KEYS)
                .mapToObj(key -> new Entry(
                        Codecs.STRING.encode("k" + key),
                        key == 0 ? frame(id, nowMillis) : frame(OLD, nowMillis - 500),
                        List.of()))
                .toList();
        only(INPUT).produce(records, nowMillis, 0);
    }

    long rejected() {
        return only(REJECTS).extent().end();
    }

    abstract void assertSettled(long rounds, long rejected);

    private static byte[] header(int id) {
        return ByteBuffer.allocate(5).put((byte) 0).putInt(id).array();
    }

    static byte[] frame(int id, long millis) {
        return ByteBuffer.allocate(13).put(header(id)).putLong(millis).array();
    }
}
