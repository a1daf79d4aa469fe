package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The workers are restarted with another {@code failure-timeout}, and the controllers are not yet. */
class UnequalTimeoutsTest extends StagedJob {
    @Test
    void workersWithAShorterTimeoutKeepTheirTerms() {
        assertThat(termsInAMinuteWith(Duration.ofSeconds(1)))
                .isEqualTo(cluster.workers().size());
    }

    @Test
    void workersWithALongerTimeoutAreNotFencedOverAndOver() {
        int terms = termsInAMinuteWith(Duration.ofSeconds(10));

        assertThat(terms)
                .as("terms in a minute with no fault")
                .isLessThanOrEqualTo(cluster.workers().size());
    }

    @Test
    void theNextLeaderWaitsAsLongForThem() {
        termsInAMinuteWith(Duration.ofMinutes(1));
        List<Term> before = operator.status().orElseThrow().workers().stream()
                .map(JobStatus.Worker::term)
                .toList();

        cluster.controllers().forEach(Machine::kill);
        cluster.controllers().forEach(cluster::boot);
        world.timeline().runFor(60 * Timeline.SECONDS);

        assertThat(operator.status().orElseThrow().workers())
                .extracting(JobStatus.Worker::term)
                .hasSameSizeAs(cluster.workers())
                .isEqualTo(before);
    }

    private int termsInAMinuteWith(Duration timeout) {
        startAndServeEveryKey();
        Settings usual = scenario.settings();
        cluster.configureWorkers(Sizes.timed(usual.commitInterval(), timeout));
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        world.timeline().runFor(30 * Timeline.SECONDS);

        Set<Term> terms = new HashSet<>();
        for (int second = 0; second < 60; second++) {
            world.timeline().runFor(Timeline.SECONDS);
            operator.status().stream()
                    .flatMap(status -> status.workers().stream())
                    .map(JobStatus.Worker::term)
                    .forEach(terms::add);
        }
        return terms.size();
    }
}
