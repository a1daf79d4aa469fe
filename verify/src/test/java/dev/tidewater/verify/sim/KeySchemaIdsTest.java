package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.RemoteSchemaCodec;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Machine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** Somebody registers another schema for an output's keys, which a codec would choose if it were told nothing. */
class KeySchemaIdsTest extends StagedSavepoints {
    private final KeysInARegistry keys;

    /** Stands for the codecs of all workers. Each range that opens looks the id up anew, as one in a new process would. */
    private static final class KeysInARegistry implements RemoteSchemaCodec<String> {
        private int newestId = 4;
        private int id;
        private String subject = "meters";

        @Override
        public String outputSubject() {
            return subject;
        }

        @Override
        public RemoteSchemaCodec<String> forOutput(String topic, boolean isKey) {
            return this;
        }

        @Override
        public void onPublishedWith(List<Integer> schemaIds) {
            id = schemaIds.stream().findFirst().orElse(newestId);
        }

        @Override
        public void requireOutputSchema() {}

        @Override
        public OptionalInt outputSchemaId() {
            return OptionalInt.of(id);
        }

        @Override
        public byte[] encodeOutput(String key) {
            return encode(id + key);
        }

        @Override
        public byte[] encode(String key) {
            return Codecs.STRING.encode(key);
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return Codecs.STRING.decode(bytes, offset, length);
        }
    }

    KeySchemaIdsTest() {
        super(copying(Output.appends(COUNTS.topic(), new KeysInARegistry(), Codecs.LONG)));
        keys = (KeysInARegistry) cluster.job().outputs().getFirst().keyCodec();
    }

    @Test
    void theFirstIdLastsThroughARestartAndARestore() throws IOException {
        cluster.start();
        rescaleToOne();
        assertThat(nextPublishedKey()).isEqualTo("4key");

        keys.newestId = 7;
        restartAll();
        assertThat(nextPublishedKey()).isEqualTo("4key");

        Savepoint saved = save();
        endTheJob();
        cluster.startFrom(
                new Origin(saved.id(), JobSchema.of(cluster.job(), List.of()), false, _ -> {}).allowingRepeats());
        rescaleToOne();
        assertThat(nextPublishedKey()).isEqualTo("4key");
    }

    @Test
    void keysOfAnotherSubjectDoNotTakeTheRecordedId() {
        cluster.start();
        rescaleToOne();
        assertThat(nextPublishedKey()).isEqualTo("4key");

        keys.newestId = 7;
        keys.subject = "sites";
        restartAll();

        assertThat(nextPublishedKey()).isEqualTo("7key");
    }

    private void restartAll() {
        cluster.machines().forEach(Machine::losePower);
        pass(5);
        cluster.machines().forEach(cluster::boot);
    }

    private String nextPublishedKey() {
        int before = (int) only(COUNTS.topic()).writtenEnd();
        send("key", "count");
        pass(30);
        List<byte[]> published = new ArrayList<>();
        only(COUNTS.topic()).showRecords((_, record) -> published.add(record.key()));
        return new String(published.get(before), StandardCharsets.UTF_8);
    }

    private static Job copying(Output<String, Long> output) {
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .writing(output)
                .deadLetters(REJECTS)
                .process((key, _, context) -> context.emit(output, key, 1L));
    }
}
