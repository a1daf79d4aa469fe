package dev.tidewater.verify.suite;

import dev.tidewater.verify.suite.Batch.Kind;
import java.util.Set;

/** What {@code tidewater test} runs when no test is named. With the build, it must fit in ten minutes on two cores. */
final class QuickTests {
    /** One real cluster, and a few seeds of every simulated job. */
    private static final Set<String> SAMPLES =
            Set.of("dev.tidewater.node.LocalClusterIT", "dev.tidewater.verify.sim.FewSeedsTest");

    private QuickTests() {}

    static boolean include(Kind kind, String className) {
        return SAMPLES.contains(className) || kind == Kind.UNIT;
    }
}
