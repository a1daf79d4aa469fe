package dev.tidewater.engine.worker.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What may happen to the layers while a working set is being saved, which takes too short a time for the simulator to hit. */
class RangeManifestTest implements Tasks {
    private final ManualLoop loop = new ManualLoop();
    private final Ports ports = new Ports(loop, null, null, this, new MemoryDisk(), new MemoryStore(), new Random(1));
    private final LocalSstFiles localFiles = new LocalSstFiles(ports, Settings.DEFAULTS, "job", new Term(1));
    private final RangeManifest lineage = new RangeManifest(
            Checkpoint.empty(new Epoch(1), Range.whole(0), 0),
            new Admission(new Term(1), 0, null, 0, 0, 0, TopicId.UNKNOWN),
            localFiles);
    private final SstView older = layer("older", ColumnFamily.ENTRIES);
    private final SstView newer = layer("newer", ColumnFamily.ENTRIES);
    private final SstView workingSet = layer("working-set", ColumnFamily.WORKING_SET);
    private int tasks;

    @Test
    void noMergeCrossesThePlaceOfTheNextWorkingSet() {
        lineage.snapshotSaved(List.of(older), 1, 1);
        lineage.reserveWorkingSet();
        lineage.snapshotSaved(List.of(newer), 2, 2);
        assertThat(lineage.barsMerges(newer)).isTrue();

        lineage.workingSetSaved(List.of(workingSet));
        lineage.releaseWorkingSet();

        assertThat(lineage.layers()).containsExactly(newer, workingSet, older);
        assertThat(lineage.layersToCompact(ColumnFamily.ENTRIES))
                .map(lineage::barsMerges)
                .containsExactly(false, true, false);
    }

    @Test
    void aLostRunThatIsRewrittenMeanwhileKeepsItsDeletionsAndItsPlace() {
        SstView rewritten = layer("rewritten", ColumnFamily.ENTRIES);
        lineage.reserveWorkingSet();
        lineage.snapshotSaved(List.of(newer), 1, 1);
        assertThat(lineage.hasNothingBeneath(List.of(newer))).isFalse();

        lineage.mergeSaved(List.of(newer), List.of(rewritten));
        lineage.workingSetSaved(List.of(workingSet));

        assertThat(lineage.layers()).containsExactly(rewritten, workingSet);
    }

    @Test
    void aDeletionIsMergedAwayAfterADay() {
        lineage.snapshotSaved(List.of(older), 1, 1);

        assertThat(tasksTwoDaysAfterADeletion()).isPositive();
    }

    @Test
    void aDeletionAboveASavedWorkingSetIsMergedAwayAfterADay() {
        lineage.snapshotSaved(List.of(older), 1, 1);
        lineage.reserveWorkingSet();
        lineage.workingSetSaved(List.of(workingSet));
        lineage.releaseWorkingSet();
        int merges = tasksTwoDaysAfterADeletion();

        assertThat(merges).as("merges begun").isPositive();
        assertThat(lineage.layers(ColumnFamily.WORKING_SET)).isEmpty();
    }

    @Test
    void aWayBackStaysSmallAndWholeHoweverLongNoLeaderLooks() {
        byte[] full = new byte[(int) Settings.DEFAULTS.snapshotJournalBytes()];
        for (long commit = 1; commit <= 10_000; commit++) {
            lineage.add(new RangeManifest.Change(commit, commit, 0, 0, full));
            lineage.snapshotSaved(List.of(), commit, commit);
        }

        assertThat(lineage.spansOfWayBack()).hasSizeBetween(128, 256);
        long next = 1;
        for (Span span : lineage.spansOfWayBack()) {
            assertThat(span.firstCommit()).isEqualTo(next);
            next = span.lastCommit() + 1;
        }
        assertThat(next).isEqualTo(10_001);
    }

    @Test
    void lateNewsOfAListingNeverLengthensTheWayBack() {
        Checkpoint first = snapshot(1, older);
        Checkpoint second = snapshot(2, newer);
        Checkpoint third = snapshot(3, layer("newest", ColumnFamily.ENTRIES));

        assertThat(lineage.onSeen(second)).isTrue();
        assertThat(lineage.onSeen(first)).isFalse();
        Checkpoint back = lineage.describe(third).goneBack();
        assertThat(back.layers()).containsExactly(newer, older);
        assertThat(back.spans()).extracting(Span::firstCommit).containsExactly(3L);

        assertThat(lineage.onSeen(third)).isTrue();
        assertThat(lineage.describe(third).wayBack()).isEmpty();
    }

    private Checkpoint snapshot(long commit, SstView run) {
        lineage.add(new RangeManifest.Change(commit, commit, 0, 0, new byte[1]));
        lineage.snapshotSaved(List.of(run), commit, commit);
        return lineage.describe(Checkpoint.empty(new Epoch(1), Range.whole(0), commit));
    }

    private int tasksTwoDaysAfterADeletion() {
        Compactor merges = new Compactor(
                ColumnFamily.ENTRIES, ports, Settings.DEFAULTS, lineage, localFiles, () -> false, () -> {});
        SstFile deletion = new SstFile("deletion", 1, 1, Slice.ALL, ColumnFamily.ENTRIES, 1, 1);
        lineage.snapshotSaved(List.of(new SstView(deletion, Slice.ALL)), 2, 2);
        lineage.layers().forEach(localFiles.files()::markLocal);
        merges.startIfDue();
        assertThat(tasks).isZero();

        loop.runFor(Duration.ofDays(2).toNanos());
        merges.startIfDue();
        return tasks;
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        tasks++;
    }

    private static SstView layer(String name, ColumnFamily family) {
        return new SstView(new SstFile(name, 1, 1, Slice.ALL, family), Slice.ALL);
    }
}
