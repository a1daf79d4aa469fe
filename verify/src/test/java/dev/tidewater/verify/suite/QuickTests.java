package dev.tidewater.verify.suite;

import dev.tidewater.verify.suite.Batch.Kind;
import java.util.Set;

/**
 * What {@code tidewater test} runs when no test is named. With the build, it must fit in ten minutes on two cores. See
 * journal/decisions/running-the-tests.md.
 */
final class QuickTests {
    /** One real cluster, and a few seeds of the simulator. */
    private static final Set<String> SAMPLES =
            Set.of("dev.tidewater.node.SmallClusterIT", "dev.tidewater.verify.sim.FewSeedsTest");

    /** Unit tests that take over ten seconds on two cores. */
    private static final Set<String> SLOW = Set.of(
            "dev.tidewater.engine.controller.placement.BalanceTest",
            "dev.tidewater.engine.controller.placement.SequenceTest",
            "dev.tidewater.engine.worker.lsm.CompactorTest",
            "dev.tidewater.examples.nexmark.NexmarkTest",
            "dev.tidewater.examples.orders.OrdersTest",
            "dev.tidewater.node.drill.WarmUpTest",
            "dev.tidewater.testkit.MixedTimerKeysTest",
            "dev.tidewater.testkit.StateModelTest",
            "dev.tidewater.testkit.flow.RandomChainsTest",
            "dev.tidewater.testkit.flow.JoinsTest");

    private QuickTests() {}

    static boolean include(Kind kind, String className) {
        return SAMPLES.contains(className) || (kind == Kind.UNIT && !SLOW.contains(className));
    }
}
