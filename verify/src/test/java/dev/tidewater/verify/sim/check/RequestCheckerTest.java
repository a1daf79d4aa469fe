package dev.tidewater.verify.sim.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.FencingToken;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.verify.sim.jobs.Lookups.Answer;
import dev.tidewater.verify.sim.jobs.Lookups.Request;
import dev.tidewater.verify.sim.world.Coverage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A worker has made one request for each of two keys. Each key is named after its partition. */
@SuppressWarnings("NullAway") // What the checker does not read is left out.
class RequestCheckerTest {
    private final RequestChecker checker =
            new RequestChecker(new Coverage(), (range, key) -> key.equals("" + range.partition()));
    private final RequestChecker.Watch worker =
            checker.new Watch("w1", new Ports(null, null, null, new PromptService(), null, null, null));
    private long requestCount;

    RequestCheckerTest() {
        List<Grant> grants = Stream.of(0, 1)
                .map(index ->
                        new Grant(new Epoch(index + 1), Range.whole(index), List.of(), 0, List.of(), List.of(), false))
                .toList();
        Admission admission = new Admission(new Term(1), 0, null, 0, 0, 0, null);
        worker.onMessage(new Message.Assignment(
                null,
                1,
                null,
                admission,
                grants,
                false,
                List.of(),
                List.of(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                List.of(),
                List.of(),
                Optional.empty(),
                List.of(),
                List.of()));
        ask("0");
        ask("1");
    }

    @Test
    void aCallThatThrewExcusesOnlyItsOwnKey() {
        worker.sawCallBeginAgain(Codecs.STRING.encode("0"));
        worker.sawJobThrow(new IllegalStateException());
        worker.saw(CoverageMark.FAILED_CALL_RETRIED_EARLY);

        ask("0");
        assertThatThrownBy(() -> ask("1")).hasMessageContainingAll("P16", "repeated");
    }

    @Test
    void aCallThatBeginsAgainWithoutHavingFailedIsNotExcused() {
        worker.sawCallBeginAgain(Codecs.STRING.encode("1"));
        worker.saw(CoverageMark.FAILED_CALL_RETRIED_EARLY);
        worker.sawCallBeginAgain(Codecs.STRING.encode("0"));

        ask("0");
        assertThatThrownBy(() -> ask("1")).hasMessageContainingAll("P16", "repeated");
    }

    @Test
    void aReleaseExcusesOnlyTheKeysOfItsRange() {
        worker.onMessage(new Message.Handover(
                "",
                Checkpoint.empty(new Epoch(1), Range.whole(0), 0),
                Optional.empty(),
                List.of(),
                List.of(),
                Optional.empty()));

        ask("0");
        assertThatThrownBy(() -> ask("1")).hasMessageContainingAll("P16", "repeated");
    }

    private void ask(String key) {
        FencingToken token = new FencingToken(0, Long.parseLong(key) + 1, ++requestCount);
        worker.callService(() -> new Answer(new Request(key, "event", 0, 0, 0), token), Duration.ZERO, _ -> {});
    }

    private static final class PromptService implements Tasks {
        @Override
        public void callService(Callable<?> call, Duration timeout, Consumer<ServiceReply> then) {
            then.accept(ServiceReply.of(call));
        }

        @Override
        public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
            throw new UnsupportedOperationException();
        }
    }
}
