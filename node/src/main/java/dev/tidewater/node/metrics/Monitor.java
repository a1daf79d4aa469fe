package dev.tidewater.node.metrics;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.TermFigures;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One node's {@code /metrics} and {@code /v1/health}. Both answer from the start, and while the engine is stuck. */
public final class Monitor {
    /** Long after the job has fenced a stuck worker and gone on without it, so that a pause alone restarts nothing. */
    private static final Duration LONGEST_HEALTHY_STALL = Duration.ofSeconds(30);

    private static final Duration LONGEST_READY_STALL = Duration.ofSeconds(2);
    private static final Duration LAST_SAMPLES = Duration.ofSeconds(5);

    private final LoopWatch watch;
    private volatile Consumer<Sheet> role = _ -> {};
    private volatile Predicate<Duration> isExcused = _ -> false;
    private volatile BooleanSupplier hasTerm = () -> false;

    /** Made by the first scrape, so that the classes behind it do not slow a node's start. */
    private static final class Jvm {
        static final PrometheusRegistry METRICS = new PrometheusRegistry();

        static {
            JvmMemoryMetrics.builder().register(METRICS);
            JvmGarbageCollectorMetrics.builder().register(METRICS);
            ProcessMetrics.builder().register(METRICS);
        }
    }

    public Monitor(Executor loop, LongSupplier nanos) {
        this.watch = new LoopWatch(loop, nanos);
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/metrics", Route.Access.READ, _ -> scrape()),
                Route.get("/v1/health", Route.Access.OPEN, _ -> health()));
    }

    /** @param figures is called on the loop */
    public void watchWorker(List<String> stagesWithLateTopics, Supplier<Optional<TermFigures>> figures) {
        role = sheet -> WorkerMetrics.write(watch.ask(figures), stagesWithLateTopics, sheet);
    }

    /** @param condition is called on any thread, and must not block */
    public void joinedWhen(BooleanSupplier condition) {
        hasTerm = condition;
    }

    /** @param excuse is given the longest healthy stall, and says whether slow calls of the job's code account for the rest */
    public void excuseStalls(Predicate<Duration> excuse) {
        isExcused = excuse;
    }

    /** How long the engine has left a probe unanswered. If it has not, this sends another. */
    public Duration stall() {
        return watch.stall();
    }

    /** Whether this is a worker that has a term now, and whose engine answers. It never blocks, since anybody may ask. */
    public boolean hasJoined() {
        return watch.stall().compareTo(LONGEST_READY_STALL) <= 0 && hasTerm.getAsBoolean();
    }

    /**
     * Both are called on the loop.
     *
     * @param observe is given how many milliseconds of samples are wanted
     */
    public void watchController(LongFunction<Optional<Observation>> observe, Supplier<Optional<Long>> lastSavedMillis) {
        role = sheet -> ControllerMetrics.write(
                watch.ask(() -> observe.apply(LAST_SAMPLES.toMillis())
                        .map(seen -> new ControllerMetrics.Figures(seen, lastSavedMillis.get()))),
                sheet);
    }

    /** A restart mends nothing but a stuck loop, so trouble with Kafka, the store or the job is not ill health. */
    private Response health() {
        Duration stall = watch.stall();
        return stall.compareTo(LONGEST_HEALTHY_STALL) <= 0 || isExcused.test(LONGEST_HEALTHY_STALL)
                ? Response.ok("application/json", "{}".getBytes(UTF_8))
                : Response.error(
                        HTTP_UNAVAILABLE,
                        "the engine's thread has been stuck for " + stall.toSeconds()
                                + " s; its log has the stack. Restart this node");
    }

    private Response scrape() {
        Sheet sheet = new Sheet();
        sheet.seconds(
                "engine_stalled",
                "How long the engine's thread has left a probe unanswered.",
                watch.stall().toMillis());
        role.accept(sheet);
        sheet.addAll(Jvm.METRICS.scrape());
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, sheet.finish());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Response.ok(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }
}
