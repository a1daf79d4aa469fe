package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.LongAbsence;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** An output whose readers drop repeats needs no operator when nothing shows whether a result was written. */
class OutputIdsTest extends StagedCounts {
    private static final Output<String, Long> WITH_IDS = COUNTS.withIds();
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    OutputIdsTest() {
        super(countingTo(WITH_IDS));
    }

    private static Job countingTo(Output<String, Long> output) {
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .keeping(COUNT)
                .writing(output)
                .process((key, _, context) -> {
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    context.emit(output, key, count);
                });
    }

    @Test
    void aResultInDoubtIsSentAgainWithTheSameId() {
        startAndCountTwo();

        killAsTheThirdIsWrittenAndEmptyTheOutput();
        count(1);
        pass(60);

        assertThat(problems()).isEmpty();
        assertThat(counts()).containsExactly(1L, 2L, 3L, 3L, 4L);
        List<String> ids = ids();
        assertThat(ids.remove(3)).isEqualTo(ids.get(2)).endsWith("-2");
        assertThat(ids).hasSize(4).doesNotHaveDuplicates();
    }

    @Test
    void aResultThatWasCommittedWithNoIdIsNotSentAgainByCodeThatGivesIds() {
        cluster.deploy(() -> new Cluster.Build(countingTo(COUNTS), "", Assertions::fail), (_, _) -> {});
        startAndCountTwo();
        cluster.deploy(() -> new Cluster.Build(cluster.job(), "", Assertions::fail), (_, _) -> {});

        killAsTheThirdIsWrittenAndEmptyTheOutput();
        pass(80);

        assertRight(3);
        assertThat(ids()).isEmpty();
        assertThat(problems()).anyMatch(problem -> problem.contains("resume-output"));
    }

    @Test
    void aTopicBetweenStagesCannotHaveIds() {
        assertThatThrownBy(() ->
                        Output.internal("next", Codecs.STRING, Codecs.LONG).withIds())
                .hasMessageContaining("between stages");
    }

    private void killAsTheThirdIsWrittenAndEmptyTheOutput() {
        send("key", "count");
        SimPartition output = only(COUNTS.topic());
        world.timeline().runUntil(() -> output.writtenEnd() == 3, Timeline.SECONDS);
        cluster.machines().forEach(Machine::losePower);
        world.timeline().runFor(LongAbsence.DURATION_NANOS);
        output.trim(3);
        cluster.machines().forEach(cluster::boot);
    }

    private List<String> ids() {
        List<String> ids = new ArrayList<>();
        only(COUNTS.topic()).showRecords((_, record) -> record.headers().forEach(header -> ids.add(header.text())));
        return ids;
    }
}
