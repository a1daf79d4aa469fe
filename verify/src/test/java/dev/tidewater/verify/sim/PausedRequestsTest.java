package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.engine.port.ServiceReply;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The job publishes a fallback if its request fails. The handler uses its request up, so that cannot be sent twice. */
class PausedRequestsTest extends StagedCounts {
    private static final long UNKNOWN = -1;
    private static final Service<Iterator<String>, Long> PARSE =
            Service.of("parse", request -> Long.parseLong(request.next()));
    private static final ServiceReply TIMED_OUT = ServiceReply.failed(new TimeoutException());

    private final SteadyServices services = new SteadyServices(cluster);

    PausedRequestsTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING).writing(COUNTS).process((key, value, context) -> {
            try {
                context.emit(COUNTS, key, context.call(PARSE, List.of(value).iterator()));
            } catch (ServiceException e) {
                context.emit(COUNTS, key, UNKNOWN);
            }
        }));
    }

    @BeforeEach
    void start() {
        services.answerAfter(Duration.ofMillis(50));
        startOneWorker();
        // No two of these requests are equal, so a call that was unwound would ask again.
        cluster.workers().forEach(machine -> machine.loop().letEveryCallSuspend());
    }

    @Test
    void requestsThatFailAcrossAPauseAreMadeAgainInTheirKeysOrder() {
        IntStream.range(0, 4).forEach(_ -> services.failNext(TIMED_OUT.afterAPause()));

        IntStream.rangeClosed(1, 6).forEach(value -> send("k" + value % 3, "" + value));
        pass(20);

        assertRight(6);
        assertThat(services.answers().stream().filter(List.of("1", "4")::contains))
                .isSorted();
    }

    @Test
    void anyOtherFailureIsTheJobsToHandle() {
        services.failNext(TIMED_OUT);

        send("k", "1");
        pass(20);

        assertThat(counts()).containsExactly(UNKNOWN);
    }

    @Test
    void noNumberOfPausesMakesAFailureTheJobs() {
        IntStream.range(0, 100).forEach(_ -> services.failNext(TIMED_OUT.afterAPause()));

        send("k", "1");
        pass(20);

        assertThat(counts()).containsExactly(1L);
        assertThat(services.answers()).hasSize(101);
    }
}
