package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch is written but its answer is lost, and the partition changes before the worker sends it again. */
class RetryAfterAWipeTest extends StagedCounts {
    private Optional<Consumer<SimPartition>> insteadOfTheAnswer = Optional.empty();

    @BeforeEach
    void start() {
        cluster.tap((_, ports) -> losingAnAnswer(ports));
        startAndCountTwo();
    }

    @Test
    void aPartitionThatWasEmptiedAndMovedBlocksAndDoesNotGetTheBatchTwice() {
        loseTheThirdsAnswer(output -> {
            output.trim(3);
            output.rebuildFromRecords();
        });

        assertRight(3);
        assertThat(problems()).anyMatch(problem -> problem.contains("resume-output"));
    }

    @Test
    void aPartitionThatWasOnlyEmptiedStillKnowsTheBatch() {
        loseTheThirdsAnswer(output -> output.trim(3));
        count(1);

        assertRight(4);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aPartitionThatLostOnlyOlderRecordsBeforeItMovedStillKnowsTheBatch() {
        loseTheThirdsAnswer(output -> {
            output.trim(2);
            output.rebuildFromRecords();
        });
        count(1);

        assertRight(4);
        assertThat(problems()).isEmpty();
    }

    private void loseTheThirdsAnswer(Consumer<SimPartition> meanwhile) {
        insteadOfTheAnswer = Optional.of(meanwhile);
        count(1);
        pass(30);
    }

    @SuppressWarnings("unchecked")
    private Ports losingAnAnswer(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (insteadOfTheAnswer.isPresent() && method.getName().equals("publish")) {
                Consumer<SimPartition> meanwhile = insteadOfTheAnswer.get();
                insteadOfTheAnswer = Optional.empty();
                Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
                arguments[arguments.length - 1] = (Consumer<Result<?>>) _ -> {
                    meanwhile.accept(only(COUNTS.topic()));
                    then.accept(Result.failed(Result.Fault.UNAVAILABLE, "disconnected"));
                };
            }
            return method.invoke(ports.log(), arguments);
        });
    }
}
