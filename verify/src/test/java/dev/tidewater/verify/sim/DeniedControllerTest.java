package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.OutputMark;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker rejects the controller's login, on some of its connections. That says nothing of any topic. */
class DeniedControllerTest extends StagedCounts {
    private final List<Ports> nodes = new ArrayList<>();
    private boolean isDenied;
    private String deniedCall = "describeTopic";

    @BeforeEach
    void start() {
        cluster.tap((_, ports) -> {
            nodes.add(LogTap.denying(ports, (method, _) -> isDenied && method.startsWith(deniedCall)));
            return nodes.getLast();
        });
        startAndCountTwo();
        isDenied = true;
    }

    @Test
    void theJournalIsNotCalledLost() {
        pass(20);
        assertThat(problems().toString()).contains("credentials").doesNotContain("replace-journal");
        assertThat(operator.status().orElseThrow().has(KafkaProblem.KAFKA_UNAVAILABLE))
                .isTrue();

        isDenied = false;
        restart(cluster.workers());
        count(1);
        pass(30);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    @Test
    void norIsTheControlLog() {
        deniedCall = "append";
        pass(20);
        List<Result<JobStatus>> answers = new ArrayList<>();

        operator.client().status(answers::add);
        pass(30);

        assertThat(answers.toString()).contains("credentials").doesNotContain("control log is gone");
    }

    /** A job from a savepoint would conclude that nobody has published its results yet. */
    @Test
    void anOutputIsNotTakenForEmpty() {
        List<Result<OutputMark>> marks = new ArrayList<>();

        OutputMark.read(nodes.getFirst().log(), COUNTS.topic(), marks::add);
        pass(5);

        assertThat(marks).singleElement().isInstanceOf(Result.Failed.class);
    }
}
