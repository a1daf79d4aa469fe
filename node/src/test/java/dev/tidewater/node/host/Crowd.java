package dev.tidewater.node.host;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.adapters.kafka.KafkaLog;
import dev.tidewater.adapters.runtime.EventLoop;
import dev.tidewater.adapters.runtime.TaskPools;
import dev.tidewater.adapters.snapshots.Stores;
import dev.tidewater.adapters.transport.TcpNetwork;
import dev.tidewater.api.Job;
import dev.tidewater.api.Parameters;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.worker.Worker;
import dev.tidewater.examples.metering.Metering;
import dev.tidewater.node.setup.Overrides;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Many real workers in one process, so that a few cores can give a controller the traffic of a thousand machines. Each has
 * its own sockets and disk. They share threads and connections to Kafka, which a controller cannot see.
 *
 * <p>Arguments: the first worker's number, how many, the directory, the store, Kafka, the controllers, and then settings.
 */
final class Crowd {
    private static final int WORKERS_PER_LOOP = 50;
    private static final String HOST = "127.0.0.1";
    /** The bench does not wait for a worker whose API refuses it. */
    private static final String NO_API = "http://127.0.0.1:1";

    private final Job job = new Metering().job(Parameters.none());
    private final Path directory;
    private final ObjectStore store;
    private final String bootstrap;
    private final List<Address> controllers;
    private final Settings settings;

    private Crowd(List<String> arguments) throws IOException {
        directory = Path.of(arguments.get(0));
        store = Stores.open(arguments.get(1));
        bootstrap = arguments.get(2);
        controllers = Stream.of(arguments.get(3).split(",")).map(Address::new).toList();
        settings = Overrides.apply(Settings.DEFAULTS, arguments.subList(4, arguments.size()));
    }

    public static void main(String[] args) throws IOException {
        Logs.start();
        int first = Integer.parseInt(args[0]);
        int end = first + Integer.parseInt(args[1]);
        Crowd crowd = new Crowd(List.of(args).subList(2, args.length));
        for (int from = first; from < end; from += WORKERS_PER_LOOP) {
            crowd.startOnOneLoop(from, Math.min(end, from + WORKERS_PER_LOOP));
        }
    }

    private void startOnOneLoop(int from, int until) throws IOException {
        EventLoop loop = new EventLoop("engine-" + from, Crowd::crash);
        KafkaLog log = KafkaLog.connect(Map.of("bootstrap.servers", bootstrap), loop);
        TaskPools tasks = new TaskPools(loop);
        for (int number = from; number < until; number++) {
            String id = "w" + number;
            Path disk = directory.resolve(id);
            TcpNetwork network = TcpNetwork.bind(new InetSocketAddress(HOST, 0), HOST, Optional.empty(), loop);
            Ports ports = new Ports(loop, log, network, tasks, new LocalDisk(disk), store, new SplittableRandom());
            WorkerInfo info = new WorkerInfo(id, network.address(), NO_API, 0, disk.toString());
            // To the controller, a dismissed worker's exit is the closing of its sockets.
            Runnable exit = () -> Thread.startVirtualThread(network::close);
            loop.execute(() -> Worker.start(ports, settings, "metering", job, info, controllers, exit));
        }
    }

    private static void crash(Throwable failure) {
        failure.printStackTrace();
        Runtime.getRuntime().halt(1);
    }
}
