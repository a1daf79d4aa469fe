package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores the savepoint that each earlier release wrote of each bundled job. The README beside them says how they were made.
 * This is in the test kit's package because only that package can start a harness from a savepoint.
 */
class BundledSavepointsTest {
    private static final String FIRST_RELEASE = "938f2d33";
    private static final List<String> RELEASES =
            List.of(FIRST_RELEASE, "6bfbb9f", "f82a90be", "0.2.0", "9d552cb60", "47b3386f1");
    private static final List<String> WITHOUT_FIELDS = List.of(FIRST_RELEASE, "6bfbb9f");
    private static final Map<String, String> ADDED_IN =
            Map.of("balances", "6bfbb9f", "billing", "0.2.0", "orders", "0.2.0", "metering-accounts", "47b3386f1");
    private static final List<String> UPSERTS = List.of("usage", "accounts");
    private static final int PARTITIONS = 2;

    /** Some of the readings are late, so they may reach their account before or after its hour has closed. */
    private static final String DEPENDS_ON_TIMING = "hours";

    static Stream<Arguments> savepoints() {
        return ServiceLoader.load(JobProvider.class).stream()
                .map(ServiceLoader.Provider::get)
                .filter(provider -> provider.getClass().getName().startsWith("dev.tidewater.examples."))
                .flatMap(provider -> releasesWith(provider.name()).stream()
                        .map(release -> Arguments.of(release, Named.of(provider.name(), provider))));
    }

    private static List<String> releasesWith(String job) {
        return RELEASES.subList(RELEASES.indexOf(ADDED_IN.getOrDefault(job, FIRST_RELEASE)), RELEASES.size());
    }

    @ParameterizedTest
    @MethodSource("savepoints")
    void aRestoredJobGoesOnAsTheReleaseThatSavedItDid(String release, JobProvider provider) {
        Supplier<Job> jobs = () -> provider.job(Parameters.none());
        Job job = jobs.get();
        JobSchema schema = JobSchema.of(job, List.of()).withSameFields(vouchedFor(release, provider.name()));
        JobHarness harness = new JobHarness(jobs, Disruption.NONE, PARTITIONS, (store, log) -> {
            SavepointId id = unpack(release + "/" + provider.name() + ".zip", store);
            // A savepoint does not hold a broadcast table.
            for (BroadcastTable<?, ?> table : job.broadcastTables()) {
                for (String line : lines("inputs/" + table.topic() + ".after.tsv")) {
                    String[] row = line.split("\t", 2);
                    log.add(
                            new Partition(table.topic(), 0),
                            Codecs.STRING.encode(row[0]),
                            Codecs.STRING.encode(row[1]));
                }
            }
            return Optional.of(new Origin(id, schema, true, Assertions::fail).allowingRepeats());
        });

        harness.atOnce(() -> job.stages().stream()
                .filter(stage -> !stage.isInternal())
                .map(Stage::input)
                .forEach(topic -> sendTheRest(topic, harness)));

        assertThat(results(job, harness))
                .containsExactlyInAnyOrderElementsOf(lines("results/" + provider.name() + ".tsv"));
    }

    /** What an operator gives as {@code --same-fields}: before f82a90be, JSON codecs did not describe their fields. */
    private static List<String> vouchedFor(String release, String job) {
        if (!job.startsWith("nexmark") || !WITHOUT_FIELDS.contains(release)) {
            return List.of();
        }
        return List.of(
                "q3-sellers",
                "seller",
                "q5-leaders",
                "q5-leaders.windows-2000-2000",
                "q8-newcomers",
                "q8-newcomers.windows-10000-10000");
    }

    private static void sendTheRest(String topic, JobHarness harness) {
        Input<String, String> input = harness.input(topic, Codecs.STRING, Codecs.STRING);
        for (String line : lines("inputs/" + topic + ".after.tsv")) {
            String[] record = line.split("\t", 2);
            input.send(record[0], record[1]);
        }
    }

    private static List<String> results(Job job, JobHarness harness) {
        List<String> results = new ArrayList<>();
        for (String topic : job.outputTopics()) {
            if (topic.equals(DEPENDS_ON_TIMING)) {
                continue;
            }
            List<Map.Entry<String, String>> records = harness.take(topic, Codecs.STRING, Codecs.STRING);
            for (Map.Entry<String, String> record : UPSERTS.contains(topic) ? lastOfEachKey(records) : records) {
                results.add(topic + "\t" + record.getKey() + "\t" + record.getValue());
            }
        }
        return results;
    }

    private static Collection<Map.Entry<String, String>> lastOfEachKey(List<Map.Entry<String, String>> upserts) {
        Map<String, String> last = new HashMap<>();
        upserts.forEach(upsert -> last.put(upsert.getKey(), upsert.getValue()));
        return last.entrySet();
    }

    private static SavepointId unpack(String file, MemoryStore store) {
        try (ZipInputStream zip = new ZipInputStream(open(file))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                byte[] bytes = zip.readAllBytes();
                MemoryDisk disk = new MemoryDisk();
                disk.write(entry.getName(), 0, bytes, bytes.length);
                store.upload(entry.getName(), disk, bytes.length);
            }
            return new Catalog(store).list().get(0).id();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> lines(String file) {
        try (InputStream in = open(file)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static InputStream open(String file) {
        return Objects.requireNonNull(BundledSavepointsTest.class.getResourceAsStream("/earlier-builds/" + file), file);
    }
}
