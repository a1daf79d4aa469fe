package dev.tidewater.verify.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FirstFailureTest {
    @Test
    void namesTheFirstTestWithItsMessageAndOurOwnFrames() {
        FirstFailure failure = FirstFailure.in("""

                Failures (2):
                  JUnit Jupiter:BlockedJobIT:blocks()
                    MethodSource [className = 'dev.tidewater.node.BlockedJobIT', methodName = 'blocks']
                    => java.lang.AssertionError:
                Expecting actual:
                  "broker-slow"
                to be empty
                       org.awaitility.core.ConditionAwaiter.await(ConditionAwaiter.java:167)
                       dev.tidewater.node.Run.succeeds(Run.java:40)
                       dev.tidewater.node.BlockedJobIT.blocks(BlockedJobIT.java:82)
                  JUnit Jupiter:BlockedJobIT:skips()
                    => java.lang.AssertionError: later
                       dev.tidewater.node.BlockedJobIT.skips(BlockedJobIT.java:99)
                Test run finished after 5 ms
                """);

        assertThat(failure.within(1_000).lines())
                .containsExactly(
                        "  BlockedJobIT:blocks()",
                        "  AssertionError: Expecting actual: \"broker-slow\" to be empty",
                        "  at Run.java:40, BlockedJobIT.java:82");
    }

    @Test
    void aJvmThatEndsEarlyShowsItsLastWords() {
        assertThat(FirstFailure.in("noise\n".repeat(100) + "out of memory\n").within(200))
                .endsWith("out of memory");
    }

    @Test
    void tenLongFailuresFitInThreeThousandCharactersAndKeepBothEndsOfTheirMessages() {
        Map<String, FirstFailure> failures = new LinkedHashMap<>();
        for (int i = 0; i < 10; i++) {
            String message = "start" + i + "x".repeat(50_000) + "end" + i;
            failures.put("batch" + i, new FirstFailure("test" + i, message, List.of("Some.java:" + i)));
        }

        String report = Progress.report(failures);

        assertThat(report).hasSizeLessThan(3_000);
        for (int i = 0; i < 10; i++) {
            assertThat(report).contains("FAILED batch" + i, "test" + i, "start" + i, "end" + i, "Some.java:" + i);
        }
    }
}
