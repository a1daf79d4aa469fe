package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records in the job's own formats reach its journal or its control log by mistake, while its nodes are down. */
class StrayRecordsTest extends StagedCounts {
    @BeforeEach
    void start() {
        startAndCountTwo();
        cluster.machines().forEach(Machine::losePower);
        pass(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplayOfItsOwnRecordsChangesNothing(boolean ofTheJournal) {
        copy(this, ofTheJournal ? Cluster.TOPICS.journal() : Cluster.TOPICS.control(), 0);

        assertGoesOn();
    }

    /** The twin has the same terms and generations, and has got further. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMirrorOfATwinJobChangesNothing(boolean ofTheJournal) {
        String topic = ofTheJournal ? Cluster.TOPICS.journal() : Cluster.TOPICS.control();
        StagedCounts twin = new StagedCounts() {};
        twin.cluster.kafka().empty(topic);
        twin.startAndCountTwo();
        twin.count(5);
        twin.restart(twin.cluster.workers());
        twin.pass(10);
        assertThat(twin.cluster.kafka().idOf(topic))
                .isNotEqualTo(cluster.kafka().idOf(topic));

        copy(twin, topic, 1);

        assertGoesOn();
    }

    private void copy(StagedCounts from, String topic, int skipped) {
        List<Entry> records = new ArrayList<>();
        from.only(topic).showRecords((_, record) -> records.add(record));
        SimPartition target = only(topic);
        records.stream().skip(skipped).forEach(target::writeStray);
        pass(2);
    }

    private void assertGoesOn() {
        cluster.machines().forEach(cluster::boot);
        pass(60);
        count(1);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }
}
