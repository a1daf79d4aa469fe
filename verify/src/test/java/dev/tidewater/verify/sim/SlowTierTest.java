package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a long stop, a topic's records are in tiered storage, which is too slow to read for a while. */
class SlowTierTest extends StagedCounts {
    @ParameterizedTest
    @ValueSource(strings = {INPUT, "counts"})
    void theJobGoesOnByItselfAndCountsEachEventOnce(String topic) {
        startAndCountTwo();
        cluster.machines().forEach(Machine::kill);
        count(2);
        pass(3 * SimPartition.PRODUCER_EXPIRY_MILLIS / 1000);
        only(topic).setTierSlow(true);
        cluster.machines().forEach(cluster::boot);
        pass(120);
        assertThat(problems().toString()).doesNotContain("transaction", "compaction", "resume-output");

        only(topic).setTierSlow(false);
        count(1);
        pass(60);

        assertRight(5);
        assertThat(problems()).isEmpty();
    }
}
