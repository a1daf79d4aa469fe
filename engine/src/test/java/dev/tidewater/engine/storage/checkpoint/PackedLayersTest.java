package dev.tidewater.engine.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.WireFormat;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackedLayersTest {
    private static final WireFormat<Checkpoint> FORMAT = new WireFormat<>(Checkpoint.class, 0);
    private static final SstName NAME = new SstName("job", new Term(3), 7);
    private static final List<SstView> EVERY_KIND = List.of(
            SstView.of(file(NAME.scattered(), ColumnFamily.VALUES)),
            new SstView(file(NAME.toString(), ColumnFamily.WORKING_SET), new Slice(5, 12_345)),
            SstView.of(file("odd", ColumnFamily.ENTRIES).copiedAs("savepoint.a.t01.r2.run")));

    @Test
    void theFirstBytesOfThisFormStillReadAsTheyDid() {
        String hex = "70036a6f620307e8070a1e040002" + "160307e8070a1e040002808080800a8080b0e009"
                + "091673617665706f696e742e612e7430312e72322e72756e036f6464e8070a1e040002";

        assertThat(HexFormat.of().formatHex(((PackedLayers) PackedLayers.of(EVERY_KIND)).bytes()))
                .isEqualTo(hex);
        assertThat(new PackedLayers(HexFormat.of().parseHex(hex))).isEqualTo(EVERY_KIND);
    }

    @Test
    void itHasEveryFieldOfAFile() {
        assertThat(SstFile.class.getRecordComponents())
                .as("a new field needs a place in PackedLayers too")
                .hasSize(8);
    }

    @Test
    void aNodeThatPassesACheckpointOnKeepsItsForm() {
        for (List<SstView> layers : List.of(EVERY_KIND, PackedLayers.of(EVERY_KIND))) {
            byte[] sent = FORMAT.encode(checkpointOf(layers));

            assertThat(FORMAT.decode(sent)).isEqualTo(checkpointOf(EVERY_KIND));
            assertThat(FORMAT.encode(FORMAT.decode(sent))).isEqualTo(sent);
        }
    }

    @Test
    void aThousandFilesTakeUnder25Kilobytes() {
        List<SstView> layers = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            String name = new SstName("metering-1a2b3c4d5e6f", new Term(5000), 100_000 + i).scattered();
            Slice slice = new Slice((i % 128) << 23, (i % 128 + 1) << 23);
            layers.add(SstView.of(new SstFile(name, 130_000_000, 600_000, slice, ColumnFamily.ENTRIES, 9_000_000, 0)));
        }

        assertThat(FORMAT.encode(checkpointOf(layers)).length).isBetween(75_000, 100_000);
        assertThat(FORMAT.encode(checkpointOf(PackedLayers.of(layers))).length).isLessThan(25_000);
    }

    @Test
    void aThousandFilesThatADaysSavepointsHaveCopiedTakeUnder40Kilobytes() {
        List<SstView> layers = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            String name = new SstName("metering-1a2b3c4d5e6f", new Term(5000), 100_000 + i).scattered();
            String copy = new SstName("savepoint.-pool.metering-1a2b3c4d5e" + i % 24, new Term(5000), 200_000 + i)
                    .scattered();
            Slice slice = new Slice((i % 128) << 23, (i % 128 + 1) << 23);
            layers.add(SstView.of(
                    new SstFile(name, 130_000_000, 600_000, slice, ColumnFamily.ENTRIES, 9_000_000, 0).copiedAs(copy)));
        }
        byte[] sent = FORMAT.encode(checkpointOf(PackedLayers.of(layers)));

        assertThat(sent.length).isLessThan(40_000);
        assertThat(FORMAT.decode(sent).layers()).isEqualTo(layers);
    }

    private static Checkpoint checkpointOf(List<SstView> layers) {
        return Checkpoint.empty(new Epoch(1), Range.whole(0), 0).withLineage(layers, List.of());
    }

    private static SstFile file(String name, ColumnFamily family) {
        return new SstFile(name, 1000, 10, Slice.ALL, family, 30, 4);
    }
}
