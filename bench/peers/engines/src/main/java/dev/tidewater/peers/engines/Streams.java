package dev.tidewater.peers.engines;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.EngineProvider;
import dev.tidewater.bench.engine.EngineSpec;
import dev.tidewater.bench.engine.Progress;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/**
 * Kafka Streams instances of one thread each. A spare is a JVM that has not joined the group yet.
 *
 * <p>Streams has no command to drain a worker. So, as a careful operator would, this stops one at a time, and only when
 * every standby has caught up. A worker that fails is not replaced: its standbys take over, and a newcomer could take
 * nothing from them for a minute.
 */
public final class Streams extends Peer {
    /** Streams' own default for when a standby is ready to take over. */
    private static final long CAUGHT_UP_RECORDS = 10_000;

    private final int partitions;
    private final Deque<Worker> spares = new ArrayDeque<>();
    private final List<Worker> members = new ArrayList<>();
    private final List<Worker> released = new ArrayList<>();
    private int wanted;

    /** Only a grow waits for even shares. After a loss, what counts is that every task runs again. */
    private boolean wantsBalance;

    /** Once it has, the workers are left in peace, since answering would count as their CPU time. */
    private boolean finished;

    private record Worker(String name, Http http) {}

    /** {@code --engine streams}. */
    public static final class Provider implements EngineProvider {
        @Override
        public String name() {
            return "streams";
        }

        @Override
        public Engine create(EngineSpec spec) {
            return new Streams(spec);
        }
    }

    private Streams(EngineSpec spec) {
        super(spec, "streams");
        this.partitions = spec.partitions();
    }

    @Override
    public void start(int workers, int spareCount) throws InterruptedException {
        try {
            testbed.startKafka();
            for (int i = 1; i <= workers + spareCount; i++) {
                spares.add(startWorker("streams-" + i));
            }
        } catch (IOException e) {
            throw new BenchException("cannot start Kafka Streams: " + e, e);
        }
        for (Worker worker : spares) {
            testbed.await(worker.name(), () -> worker.http().get("/status").has("running"));
        }
        rescale(workers);
        testbed.await("the first assignment", () -> progress().finished());
    }

    @Override
    public void rescale(int workers) throws InterruptedException {
        wanted = workers;
        wantsBalance = workers > members.size();
        finished = false;
        while (members.size() < workers && !spares.isEmpty()) {
            Worker worker = spares.remove();
            try {
                worker.http().get("/join");
            } catch (IOException e) {
                throw new BenchException(worker.name() + " did not join: " + e, e);
            }
            members.add(worker);
        }
    }

    /** The oldest member has a full share, even in a move. */
    @Override
    public String fail(Failure failure) throws InterruptedException {
        String victim = members.removeFirst().name();
        testbed.fail(victim, failure);
        wantsBalance = false;
        finished = false;
        return victim;
    }

    @Override
    public Progress progress() throws InterruptedException {
        testbed.requireHealthy();
        try {
            finished = finished || advance();
            return new Progress(members.size(), finished, finished, 0, Map.of(), List.of());
        } catch (IOException e) {
            return new Progress(members.size(), false, false, 0, Map.of(), List.of("no status: " + e));
        }
    }

    /** Takes the next step of a shrink if it is due, and tells whether all is as it should be. */
    private boolean advance() throws IOException, InterruptedException {
        if (released.stream().map(Worker::name).anyMatch(testbed::isAlive)) {
            return false;
        }
        IntSummaryStatistics tasks = new IntSummaryStatistics();
        for (Worker worker : members) {
            JsonNode status = worker.http().get("/status");
            if (!status.path("running").asBoolean()) {
                return false;
            }
            tasks.accept(status.path("tasks").asInt());
        }
        if (tasks.getSum() != partitions * (testbed.hasAccounts() ? 2L : 1L)) {
            return false;
        }
        if (members.size() <= wanted) {
            return !wantsBalance || tasks.getMax() - tasks.getMin() <= 1;
        }
        if (standbysHaveCaughtUp()) {
            released.add(members.removeLast());
            testbed.release(released.getLast().name());
        }
        return false;
    }

    private boolean standbysHaveCaughtUp() throws IOException, InterruptedException {
        for (Worker worker : members) {
            if (worker.http().get("/lag").asLong() > CAUGHT_UP_RECORDS) {
                return false;
            }
        }
        return true;
    }

    private Worker startWorker(String name) throws IOException {
        Properties settings = new Properties();
        settings.putAll(testbed.settings("streams.properties"));
        settings.setProperty("bootstrap.servers", testbed.bootstrap());
        settings.setProperty(
                "state.dir", testbed.directory(name).resolve("state").toString());
        Path file = testbed.directory(name).resolve("streams.properties");
        try (Writer out = Files.newBufferedWriter(file)) {
            settings.store(out, null);
        }
        int port = testbed.freePort();
        testbed.startWorker(
                name,
                "dev.tidewater.peers.streams.StreamsMetering",
                file.toString(),
                Integer.toString(partitions),
                Integer.toString(port), Boolean.toString(testbed.hasAccounts()));
        return new Worker(name, new Http(port));
    }
}
