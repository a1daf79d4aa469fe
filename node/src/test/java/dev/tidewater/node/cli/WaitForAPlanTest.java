package dev.tidewater.node.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.Planned;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code rescale --wait} against a node whose statuses are scripted. */
class WaitForAPlanTest {
    private static final long ORDERED = 3;

    /** Each status has the next of these, until the last. */
    private final Deque<JobStatus.Plan> plans = new ConcurrentLinkedDeque<>();

    @Test
    void itEndsOnceThePlanHasFinished() throws IOException {
        assertThat(claimsSuccessInMidMove(ORDERED)).isFalse();
    }

    @Test
    void alsoIfALateWorkerCausesAnotherPlan() throws IOException {
        boolean claims = claimsSuccessInMidMove(ORDERED + 1);

        assertThat(claims).as("whether it exits with 0 in mid-move").isFalse();
    }

    @Test
    void itFailsIfAnotherOrderHasChangedTheSize() throws IOException {
        assertThat(exitCodeOf(ORDERED + 1, "rescale", "5")).isEqualTo(Exit.FAILED.code());
    }

    @Test
    void aDrainFailsIfItsWorkerIsCalledBack() throws IOException {
        assertThat(exitCodeOf(ORDERED + 1, "repartition", "drain", "w1")).isEqualTo(Exit.FAILED.code());
    }

    @Test
    void andNotIfItHasLeft() throws IOException {
        assertThat(exitCodeOf(ORDERED + 1, "repartition", "drain", "w2")).isZero();
    }

    private boolean claimsSuccessInMidMove(long lastPlan) throws IOException {
        assertThat(exitCodeOf(lastPlan, "rescale", "4")).isZero();
        return plans.size() > 1;
    }

    /** The job always says that it wants four workers, and that w1 is at work. */
    private int exitCodeOf(long lastPlan, String... command) throws IOException {
        plans.addAll(List.of(
                plan(ORDERED - 1, true),
                plan(ORDERED, false),
                plan(lastPlan, false),
                plan(lastPlan, false),
                plan(lastPlan, true)));
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        for (String path : List.of("/v1/rescale", "/v1/repartition")) {
            node.createContext(path, exchange -> send(exchange, new Planned(ORDERED, 6, 1 << 20, 1)));
        }
        node.createContext(
                "/v1/status",
                exchange -> send(exchange, statusWith(plans.size() > 1 ? plans.remove() : plans.element())));
        node.start();
        try {
            Stream<String> options = Stream.of(
                    "--wait", "--url", "http://127.0.0.1:" + node.getAddress().getPort());
            int code =
                    Commands.execute(Stream.concat(Stream.of(command), options).toArray(String[]::new));
            assertThat(plans).as("the statuses that were not asked for").hasSizeLessThan(3);
            return code;
        } finally {
            node.stop(0);
        }
    }

    private static JobStatus.Plan plan(long number, boolean isFinished) {
        return new JobStatus.Plan(
                number, "rescale to 4", 0, isFinished, isFinished ? 0 : 6, isFinished ? 0 : 1 << 20, 6, 0);
    }

    private static Status statusWith(JobStatus.Plan plan) {
        JobStatus status = new JobStatus(
                "job",
                new Address("host:0"),
                List.of(),
                4,
                new JobStatus.Capacity("by hand", 4, Optional.empty()),
                true,
                plan,
                List.of(new JobStatus.Worker(
                        new WorkerInfo("w1", new Address("host:1"), "", 1, ""),
                        new Term(1),
                        JobStatus.Role.ACTIVE,
                        Readiness.WARM,
                        List.of(),
                        new TermCounters().toCounters(0, 0, 0))),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Optional.empty(),
                List.of(),
                Optional.empty(),
                List.of());
        return Status.of(status, 0, "kafka:9092", "http://host:0");
    }

    private static void send(HttpExchange exchange, Record document) throws IOException {
        exchange.getRequestBody().readAllBytes();
        byte[] body = Json.write(document);
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
        try (exchange) {
            exchange.getResponseBody().write(body);
        }
    }
}
