package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Job;
import dev.tidewater.engine.controller.Controller;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Lifetime;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ControllerLevels;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.worker.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The nodes of any number of jobs on one network in memory, which has the real one's limit on a message. */
final class Nodes {
    final ManualLoop loop = new ManualLoop();

    /** Sees each message that is sent. */
    Consumer<Message> wiretap = _ -> {};

    private final MemoryNetwork network = new MemoryNetwork(loop);
    private final SplittableRandom random = new SplittableRandom(0);
    private final Map<Address, Lifetime> lives = new HashMap<>();

    private final int partitions;

    Nodes() {
        this(1);
    }

    /** @param partitions of each of the jobs' topics */
    Nodes(int partitions) {
        this.partitions = partitions;
    }

    /** One job, on a Kafka and a store of its own. */
    final class Deployment {
        /** As Kafka tells it now. */
        TopicId controlLog = new TopicId(random.nextLong(), 1);

        Settings settings = Settings.DEFAULTS;
        ControllerLevels levels = ControllerLevels.UNPINNED;
        Tasks tasks = loop;

        /** While it is set, appends to the journal are neither written nor answered. */
        boolean holdsJournal;

        /** How long an append to the journal takes. */
        Duration journalDelay = Duration.ZERO;

        final MemoryLog log = new MemoryLog(loop, partitions, _ -> true) {
            @Override
            public void append(Partition partition, byte[] record, Consumer<Result<Long>> then) {
                if (Topics.isControlLog(partition.topic()) || (!holdsJournal && journalDelay.isZero())) {
                    super.append(partition, record, then);
                } else if (!holdsJournal) {
                    loop.schedule(journalDelay, () -> super.append(partition, record, then));
                }
            }

            @Override
            public void describeTopic(String topic, Consumer<Result<TopicInfo>> then) {
                super.describeTopic(
                        topic,
                        result -> then.accept(
                                result.map(info -> Topics.isControlLog(topic) ? new TopicInfo(controlLog, 1) : info)));
            }
        };

        private final MemoryStore store = new MemoryStore();
        private final String name;
        private final Job job;
        private final List<Address> controllers;

        Deployment(String name, Job job, String... controllers) {
            this.name = name;
            this.job = job;
            this.controllers = Stream.of(controllers).map(Address::new).toList();
        }

        boolean hasASavepoint() {
            try {
                return !new Catalog(store).list().isEmpty();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        Controller controller(String address) {
            return Controller.start(
                    portsAt(address),
                    settings,
                    name,
                    job,
                    controllers,
                    Optional.empty(),
                    Scaling.MANUAL,
                    Site.UNNAMED,
                    levels);
        }

        Worker worker(String address) {
            return worker(address, job);
        }

        Worker worker(String address, Job code) {
            WorkerInfo info = new WorkerInfo(address.replace(":", ""), new Address(address), "", 0, "");
            return Worker.start(portsAt(address), settings, name, code, info, controllers, () -> {});
        }

        private Ports portsAt(String address) {
            Ports ports = new Ports(
                    loop,
                    log,
                    tapped(network.join(new Address(address))),
                    tasks,
                    new MemoryDisk(),
                    store,
                    random.split());
            Lifetime life = new Lifetime(ports);
            lives.put(new Address(address), life);
            return life.ports();
        }
    }

    /** Waits for a worker, and has it run the job. */
    void run(Client client) {
        await(client, status -> !status.workers().isEmpty());
        client.command(new Command.Rescale(1), _ -> {});
        await(client, status -> status.running() && status.plan().finished());
    }

    void kill(String address) {
        Objects.requireNonNull(lives.remove(new Address(address))).end();
        network.leave(new Address(address));
    }

    void await(Client client, Predicate<JobStatus> condition) {
        await(() -> {
            pass(Duration.ofMillis(100));
            return this.<JobStatus>ask(client::status) instanceof Result.Ok<JobStatus>(JobStatus status)
                    && condition.test(status);
        });
    }

    <T> Result<T> ask(Consumer<Consumer<Result<T>>> question) {
        List<Result<T>> answers = new ArrayList<>();
        question.accept(answers::add);
        await(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    void pass(Duration time) {
        long endNanos = loop.nanos() + time.toNanos();
        await(() -> loop.nanos() >= endNanos);
    }

    void await(BooleanSupplier condition) {
        long deadlineNanos = loop.nanos() + Duration.ofMinutes(5).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(loop.nanos()).as("the time").isLessThan(deadlineNanos);
            loop.step();
        }
    }

    private Network tapped(Network real) {
        return new Network() {
            @Override
            public Address address() {
                return real.address();
            }

            @Override
            public void listen(Listener listener) {
                real.listen(listener);
            }

            @Override
            public void connect(Address peer) {
                real.connect(peer);
            }

            @Override
            public void send(Address peer, Lane lane, byte[] message) {
                assertThat(message.length).as("a message's bytes").isLessThanOrEqualTo(32 << 20);
                wiretap.accept(Message.FORMAT.decode(message));
                real.send(peer, lane, message);
            }
        };
    }
}
