package dev.tidewater.testkit;

import static dev.tidewater.testkit.EveryKindOfState.ANSWERS;
import static dev.tidewater.testkit.EveryKindOfState.FAR_OFF_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.wire.UnsupportedFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores savepoints that earlier releases really wrote. The README beside them says how they were made. */
class OldSavepointsTest {
    private static final int PARTITIONS = 2;
    private static final int SAVED_EVENTS = 200;
    private static final int ALL_EVENTS = 320;

    /** The first release did not record their sides. */
    private static final List<String> JOINS = List.of("near", "as-of");

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "9d552cb60", "47b3386f1"})
    void aRestoredJobAnswersAsTheReleaseThatSavedItWentOnTo(String release) throws IOException, URISyntaxException {
        Path directory =
                Path.of(getClass().getResource("/savepoints/" + release).toURI());
        JobHarness job = new JobHarness(
                OldSavepointsTest::job, Disruption.NONE, PARTITIONS, (store, log) -> layOut(directory, store, log));

        assertGoesOnAsSaved(job, directory);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "9d552cb60", "47b3386f1"})
    void savedTimersFireAndSavedStateExpiresInProcessingTime(String release) throws URISyntaxException {
        Path directory =
                Path.of(getClass().getResource("/savepoints/" + release).toURI());
        JobHarness job = new JobHarness(
                OldSavepointsTest::job, Disruption.NONE, PARTITIONS, (store, log) -> layOut(directory, store, log));
        assertThat(job.state("events", "u4", EveryKindOfState.FIRST)).isEqualTo(4000);

        job.advanceTo(FAR_OFF_MILLIS);

        assertThat(answers(job))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 7)
                        .mapToObj(user -> "u" + user + " timer PROCESSING_TIME " + FAR_OFF_MILLIS + " far off")
                        .toList());
        assertThat(job.state("events", "u4", EveryKindOfState.FIRST)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = "b45f594d4")
    void theOperatorsThatCameLaterGoOnFromTheirSavedState(String release) throws IOException, URISyntaxException {
        Path directory = Path.of(getClass()
                .getResource("/savepoints/" + release + "-later-operators")
                .toURI());
        Supplier<Job> jobs = () -> new LaterOperators().job(Parameters.none());
        // No release had these states.
        String[] abandoned = {"by-key.has-result", "by-item.has-result"};
        JobSchema schema = JobSchema.of(jobs.get(), List.of(abandoned));
        JobHarness job = new JobHarness(
                jobs,
                Disruption.NONE,
                PARTITIONS,
                (store, log) -> layOut(directory, schema, store, log).map(Origin::allowingRepeats),
                abandoned);

        assertGoesOnAsSaved(job, directory);
        Map<String, String> rows = new HashMap<>();
        job.take(LaterOperators.ROWS).forEach(row -> rows.put(row.getKey(), row.getKey() + " " + row.getValue()));
        assertThat(rows.values())
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(directory.resolve("last-rows.txt")));
    }

    @Test
    void aJoinIsNotRestoredUntilAnOperatorVouchesForItsSides() throws URISyntaxException {
        Path directory = Path.of(getClass().getResource("/savepoints/0.1.0").toURI());
        Cluster.Past past = (store, log) -> layOut(directory, job(), store, log, List.of("near"));

        assertThatThrownBy(() -> new JobHarness(OldSavepointsTest::job, Disruption.NONE, PARTITIONS, past))
                .hasMessageContainingAll("cannot start from savepoint", "--same-fields as-of");
    }

    /** The first record of a control log, as 938f2d33 and 6bfbb9f write it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "0503e2b81c0e3132372e302e302e313a373430302bd256b1",
                "06010a0e3132372e302e302e313a37343030002dd2dc16"
            })
    void aRunningJobFromBeforeF82a90beIsRefusedAndNotTakenForANewOne(String firstRecord) {
        byte[] claim = HexFormat.of().parseHex(firstRecord);
        Cluster.Past createdEarlier = (_, log) -> {
            log.add(new Partition(new Topics("test").control(), 0), null, claim);
            return Optional.empty();
        };

        assertThatThrownBy(() -> new JobHarness(OldSavepointsTest::job, Disruption.NONE, 1, createdEarlier))
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining("take a savepoint with the earlier one, and start a new job from that");
    }

    private static Job job() {
        return new EveryKindOfState().job(Parameters.none());
    }

    private static void assertGoesOnAsSaved(JobHarness job, Path directory) throws IOException {
        Input<String, String> events = job.input("events", Codecs.STRING, Codecs.STRING);

        job.atOnce(() -> EveryKindOfState.events(SAVED_EVENTS, ALL_EVENTS)
                .forEach(event -> events.send(event.getKey(), event.getValue())));
        assertThat(answers(job))
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(directory.resolve("later-answers.txt")));
    }

    private static List<String> answers(JobHarness job) {
        return job.take(ANSWERS).stream()
                .map(answer -> answer.getKey() + " " + answer.getValue())
                .toList();
    }

    /** The saved events are in the log too, so a wrong offset would repeat or skip some. */
    private static Optional<Origin> layOut(Path directory, MemoryStore store, MemoryLog log) {
        if (directory.endsWith("0.1.0")) {
            return layOut(directory, job(), store, log, JOINS);
        }
        // Later savepoints name their outputs, and their jobs did not stop at them.
        return layOut(directory, job(), store, log, List.of()).map(Origin::allowingRepeats);
    }

    private static Optional<Origin> layOut(
            Path directory, Job job, MemoryStore store, MemoryLog log, List<String> vouchedFor) {
        return layOut(directory, JobSchema.of(job, List.of()).withSameFields(vouchedFor), store, log);
    }

    private static Optional<Origin> layOut(Path directory, JobSchema schema, MemoryStore store, MemoryLog log) {
        for (Map.Entry<String, String> event : EveryKindOfState.events(0, SAVED_EVENTS)) {
            byte[] key = Codecs.STRING.encode(event.getKey());
            int partition = Keys.partition(Partitioner.MURMUR2, key, 0, key.length, PARTITIONS);
            log.add(new Partition("events", partition), key, Codecs.STRING.encode(event.getValue()));
        }
        try (Stream<Path> files = Files.list(directory.resolve("store"))) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                byte[] bytes = Files.readAllBytes(file);
                MemoryDisk disk = new MemoryDisk();
                disk.write(name, 0, bytes, bytes.length);
                store.upload(name, disk, bytes.length);
            }
            SavepointId id = new Catalog(store).list().getFirst().id();
            return Optional.of(new Origin(id, schema, false, Assertions::fail).onTheSameInput());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
