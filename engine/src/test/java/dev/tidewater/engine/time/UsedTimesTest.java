package dev.tidewater.engine.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UsedTimesTest {
    @ParameterizedTest
    @ValueSource(longs = {2_200_000, 1L << 40})
    void whatHasBeenForgottenMayHaveBeenUsed(long farOffset) {
        UsedTimes used = new UsedTimes(10);
        used.add(2_000_000);
        assertThat(LongStream.of(9, 10, 2_000_000, farOffset).filter(used::mayInclude))
                .containsExactly(9L, 2_000_000L);

        used.add(farOffset);

        assertThat(LongStream.of(10, 2_000_000, farOffset - 1, farOffset).filter(used::mayInclude))
                .containsExactly(10L, 2_000_000L, farOffset);
    }
}
