package dev.tidewater.engine.port;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GapsTest {
    private static final Partition PARTITION = new Partition("own", 0);

    @Test
    void aReadWithEveryOffsetOrWithNothingPassesAsItIs() {
        Result<Records> whole = read(8, 5, 6, 7);
        Result<Records> empty = read(5);

        assertThat(Gaps.stopAtFirst(PARTITION, 5, whole)).isSameAs(whole);
        assertThat(Gaps.stopAtFirst(PARTITION, 5, empty)).isSameAs(empty);
    }

    @Test
    void theRecordsBeforeAGapAreKept() {
        assertThat(Gaps.stopAtFirst(PARTITION, 5, read(10, 5, 6, 9)).map(Records::nextOffset))
                .isEqualTo(Result.ok(7L));
        assertThat(Gaps.stopAtFirst(PARTITION, 5, read(10, 5, 6)).map(Records::nextOffset))
                .isEqualTo(Result.ok(7L));
    }

    @Test
    void aReadThatBeginsInAGapFailsAndNamesIt() {
        assertThat(Gaps.stopAtFirst(PARTITION, 7, read(10, 9)).toString()).contains("COMPACTED", "offsets 7 to 8");
        assertThat(Gaps.stopAtFirst(PARTITION, 7, read(10)).toString()).contains("COMPACTED", "offsets 7 to 9");
    }

    private static Result<Records> read(long nextOffset, long... offsets) {
        int[] none = new int[offsets.length];
        return Result.ok(
                new Records(offsets.length, new byte[0], offsets, offsets, none, none, none, none, nextOffset, 100));
    }
}
