package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A job whose events are their own times, and to which nothing happens but what a test does. */
abstract class StagedTimes {
    static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);

    Scenario scenario = Scenario.ofFleet(2);
    final World world = World.create(new Dice(1).fork());
    final List<String> published = new ArrayList<>();
    Cluster cluster;
    Operator operator;
    long brokersSkewMillis;
    long roughnessMillis;
    String hostThatReadsNothing = "";

    /** Is given the cluster before that starts. */
    Consumer<Cluster> prepare = _ -> {};

    /** By ranges, and not by those who look ahead for them. */
    int inputRecordsRead;

    static Stage.Builder<String, Long> source() {
        return Job.reading("in", Codecs.STRING, Codecs.LONG).deadLetters("bad").writing(OUT);
    }

    static EventTime<Long> byField() {
        return EventTime.of(Long::longValue, Duration.ofSeconds(2));
    }

    static Job timed(EventTime<Long> time) {
        return source().eventTime(time.lateTo("late")).process((key, _, context) -> context.emit(OUT, key, ""));
    }

    void start(Supplier<Job> job, long skewMillis) {
        Trace.silence();
        cluster = new Cluster(world, scenario, _ -> job.get());
        cluster.kafka().observe((partition, _, record) -> {
            if (List.of("out", "late", "bad").contains(partition.topic())) {
                published.add(partition.topic() + " " + text(record.key()));
            }
        });
        cluster.onWorkerStart((machine, _) -> machine.loop().setWallSkewMillis(skewMillis));
        cluster.tap((machine, ports) -> withSkewedBrokers(ports, machine));
        prepare.accept(cluster);
        cluster.start();
        operator = new Operator(world, scenario, cluster, Optional::empty);
        operator.client().command(new Command.Rescale(1), _ -> {});
        runSeconds(5);
    }

    private Ports withSkewedBrokers(Ports ports, Machine machine) {
        return LogTap.through(ports, (_, method, arguments) -> switch (method.getName()) {
            case "nowMillis" -> ports.log().nowMillis() + brokersSkewMillis;
            case "roughnessMillis" -> (long) method.invoke(ports.log()) + roughnessMillis;
            case "readOn" -> {
                readWhenAllowed(ports, machine, arguments);
                yield null;
            }
            default -> method.invoke(ports.log(), arguments);
        });
    }

    @SuppressWarnings("unchecked")
    private void readWhenAllowed(Ports ports, Machine machine, Object[] arguments) {
        if (machine.host().equals(hostThatReadsNothing)) {
            ports.loop().schedule(Duration.ofSeconds(1), () -> readWhenAllowed(ports, machine, arguments));
            return;
        }
        ports.log()
                .readOn(
                        (Partition) arguments[0],
                        (long) arguments[1],
                        (int) arguments[2],
                        (int) arguments[3],
                        result -> {
                            if (result instanceof Result.Ok<Records>(Records read)
                                    && ((Partition) arguments[0]).topic().equals("in")) {
                                inputRecordsRead += read.count();
                            }
                            ((Consumer<Result<Records>>) arguments[4]).accept(result);
                        });
    }

    /** Returns one that has ranges on two workers. */
    int spreadAPartition() {
        cluster.ensureWorkers(3);
        runSeconds(10);
        operator.client().command(new Command.Rescale(3), _ -> {});
        runSeconds(20);
        return IntStream.range(0, 2)
                .filter(candidate -> hostsWith(candidate).size() > 1)
                .findFirst()
                .orElseThrow();
    }

    List<String> keysOf(int partition) {
        return IntStream.range(0, 60)
                .mapToObj(key -> "k" + key)
                .filter(key -> scenario.partitionOf(key) == partition)
                .toList();
    }

    List<String> hostsWith(int partition) {
        return status().workers().stream()
                .filter(worker ->
                        worker.ranges().stream().anyMatch(range -> range.range().partition() == partition))
                .map(worker -> worker.info().address().text().split(":", 2)[0])
                .toList();
    }

    List<String> problems() {
        return status().problems().stream().map(Problem::text).toList();
    }

    JobStatus status() {
        List<Result<JobStatus>> answers = new ArrayList<>();
        operator.client().status(answers::add);
        runSeconds(1);
        return ((Result.Ok<JobStatus>) answers.getFirst()).value();
    }

    void send(String key, long millis) {
        produce(scenario.partitionOf(key), key, millis, now());
    }

    long produce(int partition, String key, long millis, long stampMillis) {
        Entry record = new Entry(Codecs.STRING.encode(key), Codecs.LONG.encode(millis), List.of());
        return cluster.kafka().partitions("in").get(partition).produce(List.of(record), stampMillis, 0);
    }

    static String text(byte[] bytes) {
        return Codecs.STRING.decode(bytes, 0, bytes.length);
    }

    long now() {
        return world.timeline().wallMillis();
    }

    void runSeconds(int seconds) {
        world.timeline().runFor(seconds * Timeline.SECONDS);
    }
}
