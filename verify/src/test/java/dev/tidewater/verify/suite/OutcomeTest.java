package dev.tidewater.verify.suite;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutcomeTest {
    @Test
    void aSkippedTestIsCountedWithItsReason() {
        Outcome outcome = Outcome.of(0, """
                '-- ForeignInputsIT [OK]
                  '-- readsWhatKcatWrote() [A] kcat is not on the PATH
                [         1 tests aborted         ]
                [         4 tests successful      ]
                """);

        assertThat(outcome).hasToString("4 passed, 0 failed, 1 skipped");
        assertThat(outcome.remarks()).containsExactly("skipped: kcat is not on the PATH");
    }

    @Test
    void aClassWhoseSetUpThrowsHasFailed() {
        Outcome outcome = Outcome.of(1, """

                Failures (1):
                  JUnit Jupiter:LocalClusterIT
                Test run finished after 5 ms
                [         1 containers failed     ]
                [         0 tests failed          ]
                """);

        assertThat(outcome).hasToString("0 passed, 1 failed");
        assertThat(outcome.remarks()).containsExactly("Failures (1):", "  JUnit Jupiter:LocalClusterIT");
    }

    @Test
    void aNoteIsShownThoughAllPassed() {
        assertThat(Outcome.of(0, "chatter\nNote: rare\n[         4 tests successful      ]")
                        .remarks())
                .containsExactly("Note: rare");
    }

    @Test
    void aJvmThatEndsEarlyHasFailedWhateverItsExitCode() {
        assertThat(Outcome.of(0, "half way").failed()).isOne();
        assertThat(Outcome.of(137, "half way").remarks()).containsExactly("half way");
    }
}
