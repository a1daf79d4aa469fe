package dev.tidewater.node.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.adapters.snapshots.Stores;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.node.importing.Import;
import dev.tidewater.node.importing.ImportedShards;
import dev.tidewater.node.importing.StartPositions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export has records that waited for their turns before a broadcast lookup. A range looks for those only if its checkpoint says so. */
class ImportedHeldRecordsTest {
    private static final Output<String, String> BY_ZONE = Output.internal("by-zone", Codecs.STRING, Codecs.STRING);
    private static final Job JOB = Job.reading("trips", Codecs.STRING, Codecs.STRING)
            .writing(BY_ZONE)
            .onTimer((_, _, _) -> {})
            .process((_, _, _) -> {})
            .then(Job.reading(BY_ZONE)
                    .readingBroadcast(new BroadcastTable<>("rates", Codecs.STRING, Codecs.STRING))
                    .process((_, _, _) -> {}));
    private static final String RECORD = """
            {"type":"entry","stage":"%s","key":"z1","state":"\\u0001join.turns.records","at":{"base64":"AAAAAAAAAAA="},"value":{"base64":"AA=="}}""";
    private static final String TIMER = """
            {"type":"timer","stage":"%s","key":"z1","domain":"processing_time","at":5,"tag":"\\u0002t0000000000000000"}""";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRangeThatHasThemSaysSoWhereverTheJobIsToStart(boolean startsAsExported) throws IOException {
        List<String> lines = List.of(
                rangeOf("trips", 0),
                rangeOf("by-zone", 0),
                rangeOf("by-zone", 1),
                RECORD.formatted("by-zone"),
                TIMER.formatted("by-zone"));

        Savepoint imported = imported(lines, startsAsExported);

        assertThat(imported.parts())
                .anyMatch(part -> !part.layers().isEmpty())
                .allSatisfy(part -> assertThat(part.broadcastPast()
                                .filter(BroadcastPast::mayHoldRecords)
                                .isPresent())
                        .as("whether %s says that it holds records", part.range())
                        .isEqualTo(!part.layers().isEmpty()));
    }

    /** As when a re-keyed stage is made a checked one. */
    @Test
    void aStageThatReadsItsInputItselfRefusesThemAndSaysWhatToDo() {
        for (String line : List.of(RECORD, TIMER)) {
            assertThatThrownBy(() -> imported(List.of(line.formatted("trips")), false))
                    .hasMessageContaining("waited for its turn")
                    .hasMessageContaining("Start a job from the savepoint");
        }
    }

    private static String rangeOf(String stage, int partition) {
        return """
                {"type":"range","stage":"%s","topic":"%s","partition":%d,"slice":"00000000-40000000","offset":7,"ahead":[]}""".formatted(stage, stage, partition);
    }

    private Savepoint imported(List<String> lines, boolean startsAsExported) throws IOException {
        ExportFiles files = new ExportFiles(List.of(Files.write(directory.resolve("export.jsonl"), lines)));
        StartPositions start = startsAsExported
                ? files.positions()
                : new StartPositions.AtOffsets(Map.of("trips", Map.of(0, 7L)), Map.of(), Long.MIN_VALUE);
        SavepointId id = new SavepointId("imported");
        try (OpenStore store = Stores.open(directory.resolve("store").toString());
                LocalDisk disk = new LocalDisk(Files.createTempDirectory(directory, "scratch"))) {
            Import.writeShard(
                    new Import.Plan(id, "test", JOB, "", List.of(1, 2), 0, 1, 2, 200 << 10), files, start, disk, store);
            return new ImportedShards(store, id).publish();
        }
    }
}
