package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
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

    @Test
    void anExceptionAfterKafkaHasAnsweredOnlyRefusesTheRemedy() {
        cluster.tap((_, ports) -> withNoAnswerToAReset(ports));
        startOneWorker();

        RemedyAnswer answer = order(new Remedy.ResetInput("", true, List.of(), false));

        assertThat(answer.kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
        assertThat(answer.text()).contains("nothing has been changed", "NullPointerException");
    }

    /** The handler is later given null for the topic's description, which stands for any bug of its own. */
    private static Ports withNoAnswerToAReset(Ports ports) {
        InvocationHandler handler = (_, method, arguments) -> {
            if (method.getName().equals("describeTopic")
                    && StackWalker.getInstance()
                            .walk(frames -> frames.anyMatch(
                                    frame -> frame.getClassName().endsWith(".InputResetter")))) {
                ports.loop().schedule(0, () -> ((Consumer<?>) arguments[1]).accept(null));
                return null;
            }
            return method.invoke(ports.log(), arguments);
        };
        return ports.withLog(
                (Log) Proxy.newProxyInstance(Log.class.getClassLoader(), new Class<?>[] {Log.class}, handler));
    }
}
