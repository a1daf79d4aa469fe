package dev.tidewater.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
    private static final KnownBug.Promise BROKEN = () -> assertThat(7).isEqualTo(10);

    @Test
    void theKnownSymptomSkipsTheTest() {
        assertThatThrownBy(() -> KnownBug.expectFailure("example", "but was: 7", BROKEN))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void anotherSymptomFailsTheTest() {
        assertThatThrownBy(() -> KnownBug.expectFailure("example", "but was: 8", BROKEN))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("This is not known bug");
    }

    @Test
    void aBugThatIsGoneFailsTheTest() {
        assertThatThrownBy(() -> KnownBug.expectFailure("example", "but was: 7", () -> {}))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("no longer shows");
    }
}
