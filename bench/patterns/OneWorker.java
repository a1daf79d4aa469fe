import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.adapters.runtime.EventLoop;
import dev.tidewater.adapters.runtime.TaskPools;
import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.adapters.snapshots.Stores;
import dev.tidewater.adapters.transport.TcpNetwork;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.Controller;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.TermFigures;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.worker.Worker;
import dev.tidewater.node.setup.Overrides;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** A controller and a worker in this process, on real threads, sockets and files. Only Kafka is in memory. */
final class OneWorker implements AutoCloseable {
    record Input(String topic, byte[] key, byte[] value, long timestampMillis) {}

    private static final String NAME = "pattern";
    private static final int READS_AT_ONCE = 64;

    private final Path directory = Files.createTempDirectory(NAME);
    private final OpenStore store = Stores.open(Files.createDirectory(directory.resolve("store")).toString());
    private final EventLoop loop = new EventLoop("engine", OneWorker::crash);
    private final TaskPools tasks = new TaskPools(loop, "");
    private final MemoryLog log = new MemoryLog(loop, 1, topic -> topic.startsWith("tidewater."));
    private final Client client;
    private final Worker worker;

    /** Also the number of its only partition. */
    private final int eventsStage;

    private long sent;

    OneWorker(Job job, long cacheBytes) throws IOException, InterruptedException {
        eventsStage = job.stages().stream().map(Stage::input).toList().indexOf(Patterns.EVENTS);
        Settings settings = Overrides.apply(Settings.DEFAULTS, List.of("cache-bytes=" + cacheBytes));
        Ports ofController = ports("controller");
        Ports ofWorker = ports("worker");
        List<Address> controllers = List.of(ofController.network().address());
        WorkerInfo info = new WorkerInfo("worker", ofWorker.network().address(), "", 0, "");
        client = onLoop(() -> Controller.start(ofController, settings, NAME, job, controllers).client());
        worker = onLoop(() -> Worker.start(ofWorker, settings, NAME, job, info, controllers, () -> {}));
        while (ranges().isEmpty()) {
            loop.execute(() -> client.command(new Command.Rescale(1), _ -> {}));
            Thread.sleep(100);
        }
    }

    /** Returns once every stage has committed all of its input. */
    void process(List<Input> inputs) throws InterruptedException {
        loop.execute(() -> inputs.forEach(it -> log.add(new Partition(it.topic(), 0), it.key(), it.value(), it.timestampMillis())));
        sent += inputs.stream().filter(input -> input.topic().equals(Patterns.EVENTS)).count();
        while (!hasCaughtUp(ranges())) {
            Thread.sleep(20);
        }
    }

    /** Reads each key through the network, as another node would. */
    void read(List<Input> inputs) throws InterruptedException {
        Semaphore room = new Semaphore(READS_AT_ONCE);
        for (Input input : inputs) {
            room.acquire();
            loop.execute(() -> client.read(input.key(), /* allowStale= */ true, answer -> {
                if (!(answer instanceof Result.Ok)) {
                    throw new IllegalStateException("a read failed: " + answer);
                }
                room.release();
            }));
        }
        room.acquire(READS_AT_ONCE);
    }

    Optional<Report> report() {
        return onLoop(() -> worker.figures().map(TermFigures::report));
    }

    @Override
    public void close() {
        loop.close();
        tasks.close();
    }

    private boolean hasCaughtUp(List<RangeStatus> ranges) {
        return ranges.stream().anyMatch(range -> range.range().partition() == eventsStage && range.offset() >= sent)
                && ranges.stream().allMatch(range -> range.lag() == 0);
    }

    private List<RangeStatus> ranges() {
        return report().map(Report::ranges).orElse(List.of());
    }

    private Ports ports(String node) throws IOException {
        TcpNetwork network = TcpNetwork.bind(new InetSocketAddress("127.0.0.1", 0), "127.0.0.1", Optional.empty(), loop);
        return new Ports(loop, log, network, tasks, new LocalDisk(directory.resolve(node)), store, new SplittableRandom());
    }

    private <T> T onLoop(Supplier<T> action) {
        return CompletableFuture.supplyAsync(action, loop).join();
    }

    private static void crash(Throwable cause) {
        cause.printStackTrace();
        Runtime.getRuntime().halt(1);
    }
}
