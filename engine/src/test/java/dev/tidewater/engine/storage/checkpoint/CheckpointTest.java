package dev.tidewater.engine.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CheckpointTest {
    private static final Range WHOLE = Range.whole(3);
    private static final Range LOW = new Range(3, new Slice(0, 1000));
    private static final Range HIGH = new Range(3, new Slice(1000, Keys.HASH_LIMIT));
    private static final SstFile BIG = new SstFile("big", 1_000_000, 10, Slice.ALL, ColumnFamily.ENTRIES);
    private static final Span SPAN = new Span(new Term(1), new Epoch(1), Slice.ALL, 0, 40, 7, 9);
    private static final Checkpoint PARENT =
            new Checkpoint(new Epoch(1), WHOLE, 100, 0, List.of(), List.of(new SstView(BIG, Slice.ALL)), List.of(SPAN));

    private final Checkpoint low = Checkpoint.inherit(new Epoch(2), LOW, List.of(PARENT));
    private final Checkpoint high = Checkpoint.inherit(new Epoch(3), HIGH, List.of(PARENT));

    @Test
    void joinedRangesKeepTheEarliestConfirmationIfEachHasOne() {
        Checkpoint one = low.confirmedAt(Optional.of(new EndConfirmation(5, 20)));
        Checkpoint other = high.confirmedAt(Optional.of(new EndConfirmation(7, 10)));

        assertThat(Checkpoint.inherit(new Epoch(4), WHOLE, List.of(one, other))
                        .source()
                        .confirmation())
                .contains(new EndConfirmation(5, 10));
        assertThat(Checkpoint.inherit(new Epoch(4), WHOLE, List.of(one, high))
                        .source()
                        .confirmation())
                .isEmpty();
    }

    @Test
    void aConfirmationHoldsNeitherForOtherOffsetsNorForANewSource() {
        Checkpoint confirmed =
                Checkpoint.empty(new Epoch(1), Range.whole(0), 9).confirmedAt(Optional.of(new EndConfirmation(5, 20)));
        Growth growth = Growth.proposed(2, new Epoch(2)).startingAt(List.of(new Growth.Start(0, 0, 0)));

        assertThat(confirmed.withOffsets(_ -> 0).source().confirmation()).isEmpty();
        assertThat(confirmed
                        .grownBy(new PartitionHistory(1, List.of(growth)), 0)
                        .source()
                        .confirmation())
                .isEmpty();
    }

    @Test
    void aSplitNarrowsTheSameFilesAndSpans() {
        assertThat(low.offset()).isEqualTo(100);
        assertThat(low.layers()).containsExactly(new SstView(BIG, LOW.slice()));
        assertThat(low.spans()).extracting(Span::slice).containsExactly(LOW.slice());
    }

    @Test
    void aJoinStartsAtTheLowerOffsetAndSkipsWhatIsAheadUntilItCatchesUp() {
        Checkpoint joined =
                Checkpoint.inherit(new Epoch(4), WHOLE, List.of(low.advancedTo(150, 0), high.advancedTo(120, 0)));

        assertThat(joined.offset()).isEqualTo(120);
        assertThat(joined.offsetOf(999)).isEqualTo(150);
        assertThat(joined.offsetOf(1000)).isEqualTo(120);
        assertThat(joined.advancedTo(149, 0).offsetOf(999)).isEqualTo(150);
        assertThat(joined.advancedTo(150, 0).source().leads()).isEmpty();
    }

    @Test
    void aJoinTakesUpTheWatermarkOfWhatIsAheadOnlyWhenItCatchesUp() {
        Checkpoint joined =
                Checkpoint.inherit(new Epoch(4), WHOLE, List.of(low.advancedTo(150, 9), high.advancedTo(120, 7)));

        assertThat(joined.source().watermarkAt(149)).isEqualTo(7);
        assertThat(joined.source().watermarkAt(150)).isEqualTo(9);
        assertThat(joined.watermarkOf(999)).isEqualTo(9);
        assertThat(joined.watermarkOf(1000)).isEqualTo(7);
    }

    @Test
    void aRecordFromTheFutureIsRememberedThroughJoinsSplitsAndResetsUntilItIsPassed() {
        FutureRecord record = new FutureRecord(130, 5_000);
        Checkpoint joined =
                Checkpoint.inherit(new Epoch(4), WHOLE, List.of(low.stoppingBefore(Stream.of(record)), high));
        Checkpoint split = Checkpoint.inherit(new Epoch(5), HIGH, List.of(joined));

        assertThat(split.withOffsets(_ -> 120).advancedTo(130, 0).source().futureRecords())
                .containsExactly(record);
        assertThat(split.withOffsets(_ -> 131).source().futureRecords()).isEmpty();
        assertThat(split.advancedTo(131, 0).source().futureRecords()).isEmpty();
    }

    @Test
    void aJoinAtOneOffsetHasTheHigherWatermark() {
        List<Checkpoint> parts = List.of(low.advancedTo(150, 7), high.advancedTo(150, 9));

        assertThat(Checkpoint.inherit(new Epoch(4), WHOLE, parts).watermark()).isEqualTo(9);
    }

    @Test
    void aSliceStaysAheadWhenItsRangeMovesAgainBeforeCatchingUp() {
        Checkpoint joined = Checkpoint.inherit(new Epoch(4), WHOLE, List.of(low.advancedTo(150, 0), high));

        assertThat(Checkpoint.inherit(new Epoch(5), LOW, List.of(joined)).offsetOf(5))
                .isEqualTo(150);
        assertThat(Checkpoint.inherit(new Epoch(6), HIGH, List.of(joined))
                        .source()
                        .leads())
                .isEmpty();
    }

    @Test
    void aJoinPutsASplitRunTogetherAgainBeneathNewerOnes() {
        SstView newer = new SstView(new SstFile("newer", 10, 1, LOW.slice(), ColumnFamily.ENTRIES), LOW.slice());
        Checkpoint snapshotted = low.withLineage(List.of(newer, low.layers().getFirst()), List.of());

        Checkpoint joined = Checkpoint.inherit(new Epoch(4), WHOLE, List.of(snapshotted, high));

        assertThat(joined.layers()).containsExactly(newer, new SstView(BIG, Slice.ALL));
        assertThat(joined.spans()).extracting(Span::slice).containsExactly(HIGH.slice());
    }

    @Test
    void aJoinPutsASplitRunTogetherWhateverTheSizesAboveItAndTheOrderOfTheParts() {
        SstView larger =
                new SstView(new SstFile("larger", 2 * BIG.size(), 1, HIGH.slice(), ColumnFamily.ENTRIES), HIGH.slice());
        Checkpoint snapshotted = high.withLineage(List.of(larger, high.layers().getFirst()), List.of());

        for (List<Checkpoint> parts : List.of(List.of(low, snapshotted), List.of(snapshotted, low))) {
            assertThat(Checkpoint.inherit(new Epoch(4), WHOLE, parts).layers())
                    .containsExactly(larger, new SstView(BIG, Slice.ALL));
        }
    }

    @Test
    void anEpochCannotBeginWithPartOfItsKeysUnaccountedFor() {
        assertThatThrownBy(() -> Checkpoint.inherit(new Epoch(4), WHOLE, List.of(low)))
                .hasMessageContaining("not tiled");
    }
}
