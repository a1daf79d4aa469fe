package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request with a timeout of five minutes is open when the journal is lost. Its handler never ends. */
class LongRequestsTest extends StagedCounts {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final Service<Long, Long> PATIENT =
            Service.<Long, Long>of("patient", count -> count).withTimeout(Duration.ofMinutes(5));

    private final List<Object> requests = new ArrayList<>();

    LongRequestsTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .keeping(COUNT)
                .writing(COUNTS)
                .process((key, _, context) -> {
                    long count = context.call(PATIENT, context.state(COUNT).orElse(0L) + 1);
                    context.state(COUNT).set(count);
                    context.emit(COUNTS, key, count);
                }));
    }

    @BeforeEach
    void openARequestAndLoseTheJournal() {
        cluster.tap((_, ports) -> withAThirdRequestThatNeverEnds(ports));
        startAndCountTwo();
        pass(3 * scenario.settings().snapshotAge().toSeconds());
        count(1);
        assertThat(requests).containsExactly(1L, 2L, 3L);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        pass(10);
    }

    @Test
    void aRangeThatGoesBackToItsSnapshotWaitsOutTheTimeout() {
        restart(cluster.workers());
        pass(30);

        assertThatTheJobGoesOnAfterTheTimeout(new Remedy.ReplaceJournal(true));
    }

    @Test
    void theJournalIsReplacedWithoutARestartWhichWouldRepeatResults() {
        pass(10);

        assertThatTheJobGoesOnAfterTheTimeout(new Remedy.ReplaceJournal());
    }

    private void assertThatTheJobGoesOnAfterTheTimeout(Remedy remedy) {
        RemedyAnswer answer = order(remedy);
        assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED);

        pass(200);
        assertThat(requests).as("within the timeout").containsExactly(1L, 2L, 3L);

        pass(200);
        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    private Ports withAThirdRequestThatNeverEnds(Ports ports) {
        Tasks tasks = new Tasks() {
            @Override
            public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
                ports.tasks().submit(kind, task, then);
            }

            @Override
            public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then) {
                ServiceReply reply = ServiceReply.of(request);
                requests.add(reply.answer());
                if (requests.size() != 3) {
                    ports.loop().schedule(Duration.ofMillis(10), () -> then.accept(reply));
                }
            }
        };
        return new Ports(
                ports.loop(),
                ports.log(),
                ports.network(),
                tasks,
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness());
    }
}
