package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A remedy that cannot be applied is refused, and the controller lives on. */
class MistakenRemedyTest extends StagedCounts {
    MistakenRemedyTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING).process((_, _, _) -> {}));
    }

    @ParameterizedTest
    @CsvSource({"in, has no dead-letter topic", "misspelt, has no stage misspelt"})
    void aSkipToDeadLettersThatDoNotExist(String stage, String refusal) {
        startOneWorker();

        RemedyAnswer answer =
                order(new Remedy.SkipRecord(CallSite.ofRecord(stage, new Partition(INPUT, 0), 0), true, true));

        assertThat(answer.kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
        assertThat(answer.text()).contains(refusal);
    }
}
