package dev.tidewater.peers.engines;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.EngineProvider;
import dev.tidewater.bench.engine.EngineSpec;
import dev.tidewater.bench.engine.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A JobManager in application mode, and TaskManagers of one slot each. A spare is a TaskManager whose slot is free; a
 * rescale changes the job's resource requirements, and the adaptive scheduler does the rest.
 */
public final class Flink extends Peer {
    private static final String JOB_ID = "0".repeat(31) + "1";
    private static final String JOB = "/jobs/" + JOB_ID;

    private final Http rest;
    private final String backend;
    private final int partitions;

    /** The TaskManagers that have neither failed nor been released. */
    private final List<String> available = new ArrayList<>();

    private final List<String> released = new ArrayList<>();
    private List<String> vertices = List.of();
    private List<String> running = List.of();
    private List<String> lastCarrying = List.of();
    private int wanted;
    private int toRelease;

    /** {@code --engine flink}. */
    public static final class OnRocksDb implements EngineProvider {
        @Override
        public String name() {
            return "flink";
        }

        @Override
        public Engine create(EngineSpec spec) {
            return new Flink(spec, "rocksdb");
        }
    }

    /** {@code --engine flink-forst}. */
    public static final class OnForSt implements EngineProvider {
        @Override
        public String name() {
            return "flink-forst";
        }

        @Override
        public Engine create(EngineSpec spec) {
            if (spec.job().hasAccounts()) { throw new BenchException("the stage for accounts is not written for ForSt; use --engine flink"); }
return new Flink(spec, "forst");
        }
    }

    private Flink(EngineSpec spec, String backend) {
        super(spec, "flink");
        this.rest = new Http(testbed.freePort());
        this.backend = backend;
        this.partitions = spec.partitions();
    }

    @Override
    public void start(int workers, int spares) throws InterruptedException {
        // The job starts on the spares too, so that they have loaded its classes and native libraries when they are
        // needed.
        wanted = workers + spares;
        try {
            testbed.startKafka();
            String config = "--configDir=" + writeConfig();
            testbed.startController(
                    "jobmanager",
                    "org.apache.flink.container.entrypoint.StandaloneApplicationClusterEntryPoint",
                    config,
                    "--job-classname=dev.tidewater.peers.flink.FlinkMetering",
                    "--job-id=" + JOB_ID,
                    testbed.bootstrap(),
                    Integer.toString(partitions), Boolean.toString(testbed.hasAccounts()));
            testbed.await("the JobManager", () -> rest.get("/overview").has("taskmanagers"));
            for (int i = 1; i <= workers + spares; i++) {
                String name = "taskmanager-" + i;
                testbed.startWorker(
                        name,
                        "org.apache.flink.runtime.taskexecutor.TaskManagerRunner",
                        config,
                        "-Dtaskmanager.resource-id=" + name);
                available.add(name);
            }
        } catch (IOException e) {
            throw new BenchException("cannot start Flink: " + e, e);
        }
        testbed.await("Flink's job", () -> {
            vertices = rest.get(JOB + "/plan")
                    .at("/plan/nodes")
                    .valueStream()
                    .map(vertex -> vertex.path("id").asText())
                    .toList();
            return progress().finished();
        });
        require(workers);
        testbed.await("the spares to be freed", () -> progress().finished());
    }

    @Override
    public void rescale(int workers) throws InterruptedException {
        toRelease = Math.max(0, toRelease + wanted - workers);
        require(workers);
    }

    private void require(int workers) throws InterruptedException {
        wanted = workers;
        Map<String, Object> requirements = new HashMap<>();
        for (String vertex : vertices) {
            requirements.put(vertex, Map.of("parallelism", Map.of("lowerBound", 1, "upperBound", workers)));
        }
        try {
            rest.put(JOB + "/resource-requirements", requirements);
        } catch (IOException e) {
            throw new BenchException("Flink did not accept the rescale to " + workers + " workers: " + e, e);
        }
    }

    /** Every TaskManager has an equal share, and none is the source of a move: the checkpoint is. */
    @Override
    public String fail(Failure failure) throws InterruptedException {
        String victim = lastCarrying.getFirst();
        available.remove(victim);
        testbed.fail(victim, failure);
        return victim;
    }

    @Override
    public Progress progress() throws InterruptedException {
        testbed.requireHealthy();
        boolean carrying;
        try {
            carrying = allTasksRun();
        } catch (IOException e) {
            return new Progress(running.size(), false, false, 0, Map.of(), List.of("no status: " + e));
        }
        if (carrying) {
            releaseIdle();
            lastCarrying = running;
        }
        boolean finished = carrying && released.stream().noneMatch(testbed::isAlive);
        return new Progress(running.size(), carrying, finished, 0, Map.of(), List.of());
    }

    /** A task is running only once it has restored its state. */
    private boolean allTasksRun() throws IOException, InterruptedException {
        for (String vertex : vertices) {
            JsonNode tasks = rest.get(JOB + "/vertices/" + vertex).path("subtasks");
            running = tasks.valueStream()
                    .filter(task -> task.path("status").asText().equals("RUNNING"))
                    .map(task -> task.path("taskmanager-id").asText())
                    .filter(available::contains)
                    .toList();
            if (running.size() != tasks.size() || running.size() != Math.min(wanted, available.size())) {
                return false;
            }
        }
        return !vertices.isEmpty();
    }

    /** Those that have just lost their tasks go, and the spares stay, as with Tidewater. */
    private void releaseIdle() {
        List<String> idle = available.stream()
                .filter(name -> !running.contains(name))
                .sorted(Comparator.comparing(name -> !lastCarrying.contains(name)))
                .limit(toRelease)
                .toList();
        idle.forEach(testbed::release);
        available.removeAll(idle);
        released.addAll(idle);
        toRelease = 0;
    }

    private Path writeConfig() throws IOException {
        Map<String, String> settings = testbed.settings("flink.properties", "flink-" + backend + ".properties");
        for (String name : List.of(
                "jobmanager.rpc.address",
                "jobmanager.bind-host",
                "taskmanager.host",
                "taskmanager.bind-host",
                "rest.address",
                "rest.bind-address")) {
            settings.put(name, Testbed.HOST);
        }
        settings.put("jobmanager.rpc.port", Integer.toString(testbed.freePort()));
        settings.put("rest.port", Integer.toString(rest.port()));
        settings.put("parallelism.default", Integer.toString(wanted));
        settings.put("execution.checkpointing.dir", "file://" + testbed.directory("checkpoints"));
        Path directory = testbed.directory("conf");
        Files.write(
                directory.resolve("config.yaml"),
                settings.entrySet().stream()
                        .map(setting -> setting.getKey() + ": \"" + setting.getValue() + "\"")
                        .toList());
        return directory;
    }
}
