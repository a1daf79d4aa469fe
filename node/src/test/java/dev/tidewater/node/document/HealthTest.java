package dev.tidewater.node.document;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.StageIds;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Counters;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.WorkerInfo;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HealthTest {
    @Test
    void aWorkerIsBehindByItsOwnShareOfAPartitionsLag() {
        assertThat(withLag(10_000)).isEqualTo(new Health(true, List.of()));
        assertThat(withLag(20_000))
                .isEqualTo(new Health(false, List.of("w1 has about 50 s of input waiting, at its present rate")));
    }

    @Test
    void aRecordThatAProblemQuotesCannotSteerATerminal() {
        assertThat(withLag(0, "bad \033[2J\nforged").reasons()).containsExactly("bad  [2J forged");
    }

    /** A quarter of a partition, at 100 events a second. */
    private static Health withLag(long lag, String... problems) {
        Range quarter = new Range(0, new Slice(0, Keys.HASH_LIMIT / 4));
        RangeStatus range = new RangeStatus(
                quarter,
                new Epoch(1),
                RangeStatus.Phase.LANDING,
                0,
                lag,
                Optional.empty(),
                List.of(100L),
                0,
                0,
                Optional.empty());
        Address address = new Address("host:1");
        JobStatus.Worker worker = new JobStatus.Worker(
                new WorkerInfo("w1", address, "", 1, ""),
                new Term(1),
                JobStatus.Role.ACTIVE,
                Readiness.WARM,
                List.of(range),
                Counters.ZERO);
        return Health.of(new JobStatus(
                "job",
                address,
                List.of(new JobStatus.Stage("in", "in", new StageIds(0, 1, List.of()), false, List.of())),
                1,
                new JobStatus.Capacity("manual", 1, Optional.empty()),
                true,
                new JobStatus.Plan(1, "", 0, false, 1, 0, 1, 0),
                List.of(worker),
                List.of(problems),
                List.of(),
                List.of(),
                List.of(),
                Optional.empty()));
    }
}
