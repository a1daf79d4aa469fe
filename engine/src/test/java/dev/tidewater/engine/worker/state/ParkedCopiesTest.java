package dev.tidewater.engine.worker.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ParkedCopiesTest {
    private static final long SECOND = Duration.ofSeconds(1).toNanos();

    private final ParkedCopies copies = new ParkedCopies(100);

    @Test
    void overTheLimitOnlyTheOldestGrowsUntilItIsReleased() {
        assertThat(copies.mayGrow("first", 50, 0)).isTrue();
        assertThat(copies.mayGrow("second", 50, 0)).isTrue();
        assertThat(copies.mayGrow("third", 60, 0)).isFalse();
        assertThat(copies.mayGrow("first", 500, 0)).isTrue();

        copies.release("first");

        assertThat(copies.mayGrow("third", 60, 0)).isFalse();
        assertThat(copies.mayGrow("second", 50, 0)).isTrue();
    }

    @Test
    void aCallThatIsHeldUpBySomethingElseDoesNotHoldUpTheOthersForEver() {
        copies.mayGrow("stuck", 500, 0);

        assertThat(copies.mayGrow("second", 50, 9 * SECOND)).isFalse();
        assertThat(copies.mayGrow("third", 50, 11 * SECOND)).isFalse();
        assertThat(copies.mayGrow("second", 50, 11 * SECOND)).isTrue();
    }
}
