package dev.tidewater.engine.storage.cell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RangeDeletionsTest {
    private final RangeDeletions deletions = new RangeDeletions();

    /** A call that drains a list does this, and a read walks every stretch that it meets. */
    @Test
    void aStretchThatKeepsGrowingStaysOne() {
        for (int until = 1; until <= 100; until++) {
            deletions.add(name(0), name(until), 0);
        }

        assertThat(deletions.covering(name(0)).until()).isEqualTo(name(100));
    }

    @Test
    void stretchesOfDifferentAgesStayApart() {
        deletions.add(name(0), name(9), 2);
        deletions.add(name(3), name(5), 1);

        assertThat(deletions.covering(name(2)).age()).isEqualTo(2);
        assertThat(deletions.covering(name(3)).age()).isEqualTo(1);
        assertThat(deletions.covering(name(5)).age()).isEqualTo(2);
    }

    private static byte[] name(int subKey) {
        return new byte[] {'m', 0, (byte) subKey};
    }
}
