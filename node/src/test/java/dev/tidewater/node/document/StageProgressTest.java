package dev.tidewater.node.document;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.StageIds;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Counters;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.node.document.StageProgress.Laggard;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StageProgressTest {
    private static final long NONE = -1;
    private static final long NOW = 100;
    private static final List<JobStatus.Stage> STAGES = List.of(
            new JobStatus.Stage("orders", "orders", new StageIds(0, 1, List.of()), true, List.of()),
            new JobStatus.Stage("rates", "rates", new StageIds(1, 2, List.of()), true, List.of()),
            new JobStatus.Stage("join", "t.join", new StageIds(3, 1, List.of()), true, List.of("orders", "rates")),
            new JobStatus.Stage("sum", "t.sum", new StageIds(4, 1, List.of()), true, List.of("join")));

    @Test
    void aPartitionThatHasHadNoRecordIsBlamedTwoStagesLater() {
        StageProgress sum =
                last(range(0, 90, 0), range(1, 80, 0), range(2, NONE, 0), range(3, NONE, 7), range(4, NONE, 0));

        assertThat(sum.watermark()).isEmpty();
        assertThat(sum.waitsFor()).contains(new Laggard("p2", "rates", "rates", 1));
    }

    @Test
    void aRangeThatIsBehindItsSendersIsBlamedItself() {
        StageProgress sum = last(range(0, 90, 0), range(1, 80, 0), range(2, 85, 0), range(3, 20, 500), range(4, 20, 0));

        assertThat(sum.watermark()).contains(20L);
        assertThat(sum.watermarkLagMillis()).contains(NOW - 20);
        assertThat(sum.waitsFor()).contains(new Laggard("p3", "join", "t.join", 0));
    }

    @Test
    void aRangeThatOnlyWaitsForTheNextMarkIsNot() {
        StageProgress sum = last(range(0, 90, 0), range(1, 80, 0), range(2, 85, 0), range(3, 79, 0), range(4, 78, 0));

        assertThat(sum.waitsFor()).contains(new Laggard("p1", "rates", "rates", 0));
    }

    private static RangeStatus range(int partition, long watermark, long lag) {
        return new RangeStatus(
                Range.whole(partition),
                new Epoch(1),
                RangeStatus.Phase.SETTLED,
                0,
                lag,
                Optional.of(watermark).filter(it -> it != NONE),
                List.of(),
                0,
                0,
                Optional.empty());
    }

    private static StageProgress last(RangeStatus... ranges) {
        Address address = new Address("host:1");
        JobStatus.Worker worker = new JobStatus.Worker(
                new WorkerInfo("w1", address, "", 1, ""),
                new Term(1),
                JobStatus.Role.ACTIVE,
                Readiness.WARM,
                List.of(ranges),
                Counters.ZERO);
        return StageProgress.of(
                        new JobStatus(
                                "job",
                                address,
                                STAGES,
                                1,
                                new JobStatus.Capacity("manual", 1, Optional.empty()),
                                true,
                                new JobStatus.Plan(1, "", 0, true, 0, 0, 0, 0),
                                List.of(worker),
                                List.of(),
                                List.of(),
                                List.of(),
                                List.of(),
                                Optional.empty(),
                                List.of(),
                                Optional.empty(),
                                List.of()),
                        NOW)
                .getLast();
    }
}
