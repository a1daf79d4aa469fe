package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.Controller;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.worker.Worker;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** On ports that take no time but for reads from the disk, so that only the engine's own waiting shows. */
class BacklogTest {
    private static final int EVENTS = 1000;
    private static final Settings SMALL_CACHE = withCache(64 << 10);
    private static final Topics TOPICS = new Topics("test");
    private static final List<Address> CONTROLLERS = List.of(new Address("controller:1"));
    private static final ValueSpec<byte[]> LAST = new ValueSpec<>("last", Codecs.BYTES);
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final Job JOB = Job.reading("in", Codecs.STRING, Codecs.BYTES)
            .writing(OUT)
            .process((key, value, context) -> {
                context.state(LAST).set(value);
                context.emit(OUT, key, "");
            });

    private static final Duration READ_TIME = Duration.ofMillis(1);
    private static final List<ValueSpec<byte[]>> PARTS = Stream.of("a", "b", "c")
            .map(name -> new ValueSpec<>(name, Codecs.BYTES))
            .toList();

    private static final Job TIMED_JOB = Job.reading("in", Codecs.STRING, Codecs.BYTES)
            .writing(OUT)
            .onTimer((key, timer, context) -> {
                PARTS.forEach(part -> Objects.requireNonNull(context.state(part).get()));
                context.emit(OUT, key, "fired");
            })
            .process((key, value, context) -> {
                PARTS.forEach(part -> context.state(part).set(value));
                context.timers().set(Timer.inProcessingTime(1));
                context.emit(OUT, key, "set");
            });

    private final ManualLoop loop = new ManualLoop();
    private final MemoryNetwork network = new MemoryNetwork(loop);
    private final MemoryStore store = new MemoryStore();
    private final MemoryDisk disk = new MemoryDisk();
    private WatchedLog log = new WatchedLog(loop, TOPICS, JOB.outputTopics(), 1);

    /** The time that calls have taken, which only the worker's clock shows. */
    private long spentNanos;

    private Duration commitTime = Duration.ZERO;
    private long journalBytes;

    @Test
    void aWorkerThatWaitsForSnapshotsDoesNotWaitForTicksToo() {
        // The backlog is sixteen times the cache.
        start(JOB, EVENTS, 1 << 10, SMALL_CACHE);

        long firstNanos = nanosAtOutput(1);

        assertThat(Duration.ofNanos(nanosAtOutput(EVENTS) - firstNanos))
                .isLessThan(SMALL_CACHE.tickInterval().multipliedBy(2));
    }

    @Test
    void timersThatFallDueTogetherShareTheirReadsThoughMemoryIsFull() {
        start(TIMED_JOB, EVENTS, 100, SMALL_CACHE);
        nanosAtOutput(EVENTS);

        loop.setWallMillis(1);

        long firstNanos = nanosAtOutput(EVENTS + 1);
        assertThat(Duration.ofNanos(nanosAtOutput(2 * EVENTS) - firstNanos))
                .as("the time to fire them, where one by one each would take three reads")
                .isLessThan(READ_TIME.multipliedBy(EVENTS));
    }

    @Test
    void timersBeyondThoseThatTheirGrainFirstKnewShareTheirReadsToo() {
        int timers = 20_000;
        start(TIMED_JOB, timers, 100, withCache(4 << 20));
        nanosAtOutput(timers);

        loop.setWallMillis(1);

        long firstNanos = nanosAtOutput(timers + 1);
        assertThat(Duration.ofNanos(nanosAtOutput(2 * timers) - firstNanos))
                .as("the time to fire them, if hundreds share each wait")
                .isLessThan(READ_TIME.multipliedBy(timers / 100));
    }

    @Test
    void timersOfTheSameTimeShareTheirBlocksAndTheirDeletions() {
        int timers = 20_000;
        start(TIMED_JOB, timers, 8, withCache(1 << 20));
        nanosAtOutput(timers);
        int readsBefore = disk.reads();
        long journalBytesBefore = journalBytes;

        loop.setWallMillis(1);
        nanosAtOutput(2 * timers);

        assertThat(disk.reads() - readsBefore)
                .as("reads, for three values each")
                .isLessThan(timers);
        assertThat((journalBytes - journalBytesBefore) / timers)
                .as("bytes for each, where its output and a deletion of its own would take 50")
                .isLessThan(30);
    }

    @Test
    void aLaterStagesTimerDoesNotWaitForARoundOfMarks() {
        Output<String, Long> between = Output.internal("between", Codecs.STRING, Codecs.LONG);
        Job job = Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.<Long>of(millis -> millis, Duration.ZERO).lateTo("late"))
                .writing(between)
                .process((key, millis, context) -> context.emit(between, key, millis))
                .then(Job.reading(between)
                        .writing(OUT)
                        .onTimer((key, _, context) -> context.emit(OUT, key, "fired"))
                        .process((_, millis, context) -> context.timers().set(Timer.inEventTime(millis))));
        log = new WatchedLog(loop, TOPICS, job.outputTopics(), 1);
        Settings settings = withCache(4 << 20);
        start(job, 0, 0, settings);
        sendTime(0);
        sendTime(1);
        long startNanos = nanosAtOutput(1);

        int rounds = 20;
        for (int millis = 2; millis < 2 + rounds; millis++) {
            sendTime(millis);
            nanosAtOutput(millis);
        }

        assertThat(Duration.ofNanos(loop.nanos() - startNanos).dividedBy(rounds))
                .as("from an event to the timer that it makes due, which is one round of reading in each stage")
                .isLessThan(settings.commitInterval().multipliedBy(3));
    }

    @Test
    void aRangeThatIsFarBehindIsNotStarvedByOneThatJustKeepsUp() {
        log = new WatchedLog(loop, TOPICS, JOB.outputTopics(), 2);
        String busy = keyIn(0, 2);
        String behind = keyIn(1, 2);
        Job job = Job.reading("in", Codecs.STRING, Codecs.BYTES).writing(OUT).process((key, value, context) -> {
            spentNanos += 100_000;
            context.emit(OUT, key, "");
            if (key.equals(busy)) {
                send(0, busy, 1);
            }
        });
        send(0, busy, 3_000);
        send(1, behind, 50_000);
        start(job, 0, 0, withCache(4 << 20));

        nanosAtOutput(50_000);

        assertThat(log.published("out").stream()
                        .filter(record -> Arrays.equals(record.key(), Codecs.STRING.encode(behind)))
                        .count())
                .as("its share of five seconds' calls")
                .isGreaterThan(5_000);
    }

    @Test
    void whileCommitsAreSlowEveryRangeOfAJobWithStagesHasAShareOfEach() {
        int partitions = 8;
        log = new WatchedLog(loop, TOPICS, JOB.outputTopics(), partitions);
        Output<String, byte[]> between = Output.internal("between", Codecs.STRING, Codecs.BYTES);
        Job job = Job.reading("in", Codecs.STRING, Codecs.BYTES)
                .writing(between)
                .process((key, _, context) -> context.emit(between, key, new byte[100]))
                .then(Job.reading(between).writing(OUT).process((key, _, context) -> context.emit(OUT, key, "")));
        start(job, 0, 0, withCache(4 << 20));
        send(0, keyIn(0, partitions), 1);
        nanosAtOutput(1);
        commitTime = Duration.ofSeconds(2);
        send(0, keyIn(0, partitions), 1);
        long slowNanos = nanosAtOutput(2);

        IntStream.range(0, partitions).forEach(partition -> send(partition, keyIn(partition, partitions), 2_000));
        while (loop.nanos() < slowNanos + 5 * commitTime.toNanos()) {
            step();
        }

        assertThat(log.published("out").stream()
                        .map(record -> Arrays.toString(record.key()))
                        .distinct())
                .as("the keys with results after five commits, where each has a backlog that would fill ten")
                .hasSize(partitions);
    }

    @Test
    void commitsThatAreSlowWhateverTheirSizeGrowToClearABacklog() {
        int events = 1_600;
        start(JOB, 1, 1, withCache(16 << 20));
        nanosAtOutput(1);
        commitTime = Duration.ofSeconds(2);
        long slowNanos = loop.nanos();

        for (int event = 0; event < events; event++) {
            log.add(new Partition("in", 0), Codecs.STRING.encode("key " + event), new byte[1 << 10]);
        }

        assertThat(Duration.ofNanos(nanosAtOutput(1 + events) - slowNanos))
                .as("the time for what would fill a hundred commits of the usual size")
                .isLessThan(commitTime.multipliedBy(25));
    }

    private static String keyIn(int partition, int partitions) {
        return Stream.iterate("k", key -> key + "k")
                .filter(key ->
                        Keys.partition(Partitioner.MURMUR2, Codecs.STRING.encode(key), 0, key.length(), partitions)
                                == partition)
                .findFirst()
                .orElseThrow();
    }

    private void sendTime(long millis) {
        log.add(new Partition("in", 0), Codecs.STRING.encode("key"), Codecs.LONG.encode(millis));
    }

    private void send(int partition, String key, int events) {
        for (int event = 0; event < events; event++) {
            log.add(new Partition("in", partition), Codecs.STRING.encode(key), new byte[1]);
        }
    }

    /** A tick is a second. */
    private static Settings withCache(int bytes) {
        return new Settings(
                Duration.ofMillis(10),
                16 << 10,
                bytes,
                Settings.DEFAULTS.snapshotJournalBytes(),
                Settings.DEFAULTS.snapshotAge(),
                Settings.DEFAULTS.blockBytes(),
                Settings.DEFAULTS.transferChunkBytes(),
                Settings.DEFAULTS.transferBytesPerSecond(),
                Settings.DEFAULTS.moveDeadline(),
                Duration.ofSeconds(30),
                Settings.DEFAULTS.collectionInterval(),
                Settings.DEFAULTS.callTimeout());
    }

    private void start(Job job, int events, int eventBytes, Settings settings) {
        for (int event = 0; event < events; event++) {
            log.add(new Partition("in", 0), Codecs.STRING.encode("key " + event), new byte[eventBytes]);
        }
        Address address = new Address("w:1");
        Client client = Controller.start(portsAt(CONTROLLERS.getFirst()), settings, TOPICS.job(), job, CONTROLLERS)
                .client();
        Worker.start(
                portsAt(address),
                settings,
                TOPICS.job(),
                job,
                new WorkerInfo("w", address, "", 0, ""),
                CONTROLLERS,
                () -> {});
        loop.schedule(settings.heartbeatInterval().toNanos(), () -> client.command(new Command.Rescale(1), _ -> {}));
    }

    private long nanosAtOutput(int count) {
        long deadlineNanos = loop.nanos() + Duration.ofMinutes(5).toNanos();
        while (log.published("out").size() < count) {
            assertThat(loop.nanos()).isLessThan(deadlineNanos);
            step();
        }
        return loop.nanos();
    }

    /** A time of day that stood still through a slow commit would look like a suspended machine. */
    private void step() {
        if (!commitTime.isZero()) {
            loop.setWallMillis(Duration.ofNanos(loop.nanos()).toMillis());
        }
        loop.step();
    }

    private Log withCommitTime() {
        return (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(), new Class<?>[] {Log.class}, (_, method, arguments) -> {
                    boolean isCommit = method.getName().equals("append")
                            && ((Partition) arguments[0]).topic().equals(TOPICS.journal());
                    journalBytes += isCommit ? ((byte[]) arguments[1]).length : 0;
                    if (isCommit && !commitTime.isZero()) {
                        @SuppressWarnings("unchecked") // That is the type of append's last parameter.
                        Consumer<Result<Long>> then = (Consumer<Result<Long>>) arguments[2];
                        Consumer<Result<Long>> late = result -> loop.schedule(commitTime, () -> then.accept(result));
                        return method.invoke(log, arguments[0], arguments[1], late);
                    }
                    return method.invoke(log, arguments);
                });
    }

    private Ports portsAt(Address address) {
        Tasks tasks = new Tasks() {
            @Override
            public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
                loop.schedule(kind == Kind.LOCAL_READ ? READ_TIME.toNanos() : 0, () -> loop.submit(kind, task, then));
            }
        };
        Loop working = new Loop() {
            @Override
            public long nanos() {
                return loop.nanos() + (CONTROLLERS.contains(address) ? 0 : spentNanos);
            }

            @Override
            public long jobNanos() {
                return loop.jobNanos();
            }

            @Override
            public long wallMillis() {
                return loop.wallMillis();
            }

            @Override
            public void schedule(long delayNanos, Runnable action) {
                loop.schedule(delayNanos, action);
            }
        };
        return new Ports(
                working,
                withCommitTime(),
                network.join(address),
                tasks,
                CONTROLLERS.contains(address) ? new MemoryDisk() : disk,
                store,
                new SplittableRandom(0),
                _ -> {});
    }
}
