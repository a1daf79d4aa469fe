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
import dev.tidewater.engine.protocol.problem.Problem;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HealthTest {
    @Test
    void aRecordThatAProblemQuotesCannotSteerATerminal() {
        assertThat(Health.of(job(1, "bad \033[2J\nforged")).reasons()).containsExactly("bad  [2J forged");
    }

    @Test
    void theStatusHasCodesBesideItsTextsEvenOneThatThisBuildDoesNotKnow() {
        byte[] json = Json.write(Status.of(job(1, "it is\nbroken"), 0, "", ""));

        assertThat(new String(json, StandardCharsets.UTF_8))
                .contains(
                        "\"problems\":[\"it is broken\"]",
                        "\"coded_problems\":[{\"code\":\"of-a-later-build\",\"subject\":\"w1\",\"remedy\":\"tidewater mend\",\"text\":\"it is broken\"}");
        assertThat(Json.read(json, Status.class).codedProblems().orElseThrow())
                .map(Problem::code)
                .containsExactly("of-a-later-build");
    }

    @Test
    void aJobWithNoProblemIsHealthyOnceItIsStarted() {
        assertThat(Health.of(job(1))).isEqualTo(new Health(true, List.of()));
        assertThat(Health.reasonsOf(job(0))).map(Problem::code).containsExactly("job-not-started");
    }

    /** A quarter of a partition, at 100 events a second. */
    private static JobStatus job(int wantedWorkers, String... problems) {
        Range quarter = new Range(0, new Slice(0, Keys.HASH_LIMIT / 4));
        RangeStatus range = new RangeStatus(
                quarter,
                new Epoch(1),
                RangeStatus.Phase.LANDING,
                0,
                0,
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
        return new JobStatus(
                "job",
                address,
                List.of(new JobStatus.Stage("in", "in", new StageIds(0, 1, List.of()), false, List.of())),
                wantedWorkers,
                new JobStatus.Capacity("manual", 1, Optional.empty()),
                true,
                new JobStatus.Plan(1, "", 0, false, 1, 0, 1, 0),
                List.of(worker),
                Stream.of(problems)
                        .map(text -> new Problem("of-a-later-build", "w1", Optional.of("tidewater mend"), text))
                        .toList(),
                List.of(),
                List.of(),
                List.of(),
                Optional.empty(),
                List.of(),
                Optional.empty(),
                List.of());
    }
}
