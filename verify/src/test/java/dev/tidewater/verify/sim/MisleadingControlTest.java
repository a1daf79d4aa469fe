package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedResults.RESULTS;
import static dev.tidewater.verify.sim.StagedResults.ROWS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.controller.autoscale.LoadPolicy;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.autoscale.Schedule;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimTransaction;
import dev.tidewater.verify.sim.world.Weather;
import java.math.BigInteger;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What the controllers plan, and what they tell operators, scalers and readers. */
class MisleadingControlTest {
    private static final ValueSpec<String> LAST = new ValueSpec<>("last", TEXT);

    @Test
    void theMachinesOfAScheduledGrowthStayWantedIfItIsOrderedBeforehand() {
        assertThat(fewestMachinesWantedAroundTheEntry(true)).isEqualTo(4);
    }

    @Test
    void alsoIfTheScheduleOrdersIt() {
        int fewest = fewestMachinesWantedAroundTheEntry(false);

        assertThat(fewest).isEqualTo(4);
    }

    @Test
    void readsFollowAMoveAfterTheLeaderHasDied() {
        assertThat(failedReadsAfterAMove((_, leader) -> leader.kill())).isZero();
    }

    @Test
    void alsoAfterItWasCutOffFromKafka() {
        long failed = failedReadsAfterAMove(
                (job, leader) -> job.world.weather().cut(Set.of(leader.host()), Set.of(Weather.KAFKA)));

        assertThat(failed).as("failed reads").isZero();
    }

    @Test
    void aShrinkEndsAtItsSize() {
        assertThat(workersAfterAShrinkToTwo(false)).isEqualTo(2);
    }

    @Test
    void alsoIfAWorkerThatWasToStayDiesInIt() {
        int workers = workersAfterAShrinkToTwo(true);

        assertThat(workers).isEqualTo(2);
    }

    @Test
    void anOldBacklogIsUnhealthyUntilItIsDone() {
        assertThat(healthyLooksInAnOldBacklog(false, _ -> {})).isZero();
    }

    @Test
    void alsoBehindAKeyBy() {
        long looks = healthyLooksInAnOldBacklog(true, _ -> {});

        assertThat(looks).as("healthy statuses").isZero();
    }

    @Test
    void alsoUnderANewLeader() {
        Consumer<StagedResults> replaceTheLeader = job -> {
            job.pass(3);
            job.cluster.machineAt(job.status().controller()).orElseThrow().kill();
        };

        assertThat(healthyLooksInAnOldBacklog(false, replaceTheLeader)).isZero();
    }

    @Test
    void theAutoscalerWantsAsManyWorkersAsHelp() {
        assertThat(workersWantedForOnePartition(false)).isLessThanOrEqualTo(6);
    }

    /** Where the policy stops depends on when the workers' reports come. */
    @Test
    void alsoIfTheWorkIsInDecodingWhichEveryRangeRepeats() {
        int wanted = workersWantedForOnePartition(true);

        KnownBug.allowFailure(
                "PB3b",
                "workers wanted",
                () -> assertThat(wanted).as("workers wanted").isLessThanOrEqualTo(6));
    }

    @Test
    void aLookupGoesOnBesideATablesTransactionThatHasCommitted() {
        assertThat(afterALookupBesideATransaction(SimTransaction::commit).results())
                .hasSize(4);
    }

    @Test
    void ifItStaysOpenTheStatusNamesIt() {
        StagedLookups job = afterALookupBesideATransaction(_ -> {});

        assertThat(job.problems().toString()).as("why it waits").contains("transaction");
    }

    /** The schedule goes from one worker to four at 00:02, and a spare hangs just then. */
    private static int fewestMachinesWantedAroundTheEntry(boolean isOrderedBeforehand) {
        StagedResults job = keeping(4, Settings.DEFAULTS);
        Schedule schedule = Schedule.parse(List.of("00:02=4", "23:00=1"), ZoneOffset.UTC, Duration.ofMinutes(1));
        job.cluster.operate(
                new Scaling(false, Optional.of(schedule), Optional.empty(), false, Duration.ofSeconds(20)),
                Duration.ZERO);
        job.cluster.controllers().forEach(job.cluster::boot);
        job.cluster.ensureWorkers(4);
        job.operator.watch(20 * MILLIS);
        job.pass(110);
        if (isOrderedBeforehand) {
            job.operator.client().command(new Command.Rescale(4), _ -> {});
        }
        job.passMillis(9_500);
        job.world
                .timeline()
                .after(2 * SECONDS, job.cluster.workers().getLast().loop().pause());
        int fewest = Integer.MAX_VALUE;
        for (int look = 0; look < 500; look++) {
            fewest = Math.min(fewest, job.status().capacity().wantedMachines());
            job.passMillis(20);
        }
        assertThat(job.status().wantedWorkers()).isEqualTo(4);
        return fewest;
    }

    /** The reader's node makes no other request, so none of its requests to the first leader ever fails. */
    private static long failedReadsAfterAMove(BiConsumer<StagedResults, Machine> fault) {
        StagedResults job = keeping(6, Settings.DEFAULTS);
        startOn(job, 2, 2);
        List<String> keys = StagedResults.keys(24);
        keys.forEach(key -> job.write(INPUT, key, "event"));
        job.pass(5);
        Client reader = job.cluster.connect(new SimLoop(job.world, "reader"));
        assertThat(failedReads(job, reader, keys)).isZero();

        fault.accept(job, job.cluster.machineAt(job.status().controller()).orElseThrow());
        job.pass(60);
        // No owner that the first leader knows of is left.
        List<String> earlier =
                job.cluster.workers().stream().map(Machine::workerId).toList();
        earlier.forEach(id -> job.cluster.addWorker("heir-of-" + id));
        job.pass(10);
        for (String id : earlier) {
            job.operator.client().command(new Command.Drain(id), _ -> {});
            job.pass(20);
        }
        assertThat(job.busyWorkers()).hasSize(2).doesNotContainAnyElementsOf(earlier);
        return failedReads(job, reader, keys);
    }

    private static long failedReads(StagedResults job, Client reader, List<String> keys) {
        List<Result<ReadAnswer>> answers = new ArrayList<>();
        keys.forEach(key -> reader.read(TEXT.encode(key), false, answers::add));
        job.pass(30);
        return keys.size()
                - answers.stream().filter(Result.Ok.class::isInstance).count();
    }

    private static int workersAfterAShrinkToTwo(boolean doesOneDie) {
        StagedResults job = keeping(6, Sizes.transferring(10_000, Settings.DEFAULTS));
        startOn(job, 3, 3);
        Random random = new Random(1);
        StagedResults.keys(300).forEach(key -> job.write(INPUT, key, new BigInteger(16_000, random).toString(36)));
        job.pass(60);
        job.operator.client().command(new Command.Rescale(2), _ -> {});
        job.pass(3);
        assertThat(job.status().plan().finished()).isFalse();
        if (doesOneDie) {
            job.worker(job.busyWorkers().getFirst()).kill();
        }
        job.pass(300);
        assertThat(job.status().plan().finished()).isTrue();
        return job.busyWorkers().size();
    }

    /** The backlog is half a minute old when the worker is back, and takes it 18 s. */
    private static long healthyLooksInAnOldBacklog(boolean isBehindAKeyBy, Consumer<StagedResults> atItsStart) {
        Processors processors = new Processors();
        Pipeline pipeline = new Pipeline();
        Flow<String, String> events = StagedLookups.events(pipeline);
        (isBehindAKeyBy ? events.keyBy(event -> event, TEXT, TEXT) : events.byKey())
                .reduce("last", (_, event) -> event)
                .map(event -> processors.spend(6 * MILLIS, event))
                .to(RESULTS);
        StagedResults job = processors.of(new StagedResults(pipeline.job()) {});
        job.startOneWorker();
        job.cluster.workers().forEach(Machine::kill);
        StagedResults.keys(3_000).forEach(key -> job.write(INPUT, key, key));
        job.pass(30);
        job.cluster.workers().forEach(job.cluster::boot);
        atItsStart.accept(job);
        long healthy = 0;
        for (int look = 0; look < 40; look++) {
            job.pass(1);
            healthy += job.problems().isEmpty() && job.results().size() < 2_500 ? 1 : 0;
        }
        assertThat(job.results()).hasSize(3_000);
        return healthy;
    }

    /** A thousand events a second cost 1.2 ms each. The job has eight machines, and may ask for sixteen. */
    private static int workersWantedForOnePartition(boolean isCostInTheCodec) {
        Processors processors = new Processors();
        Codec<String> values = new Codec<>() {
            @Override
            public byte[] encode(String value) {
                return TEXT.encode(value);
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                return processors.spend(isCostInTheCodec ? 1_200_000 : 0, TEXT.decode(bytes, offset, length));
            }
        };
        StagedResults job = processors.of(
                new StagedResults(Job.reading(INPUT, TEXT, values)
                        .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO)
                                .lateTo("late"))
                        .keeping(LAST)
                        .process((_, value, context) -> context.state(LAST)
                                .set(processors.spend(isCostInTheCodec ? 0 : 1_200_000, value)))) {});
        job.cluster.operate(
                new Scaling(
                        false,
                        Optional.empty(),
                        Optional.of(new LoadPolicy.Limits(1, 16)),
                        true,
                        Duration.ofSeconds(4)),
                Duration.ZERO);
        startOn(job, 1, 8);
        for (int event = 0; event < 30_000; event++) {
            job.write(INPUT, "meter" + event % 5_000, "" + job.nowMillis());
            job.passMillis(1);
        }
        return job.status().wantedWorkers();
    }

    /** The transaction changes another row than the lookup needs. */
    private static StagedLookups afterALookupBesideATransaction(Consumer<SimTransaction> ending) {
        StagedLookups job = new StagedLookups(StagedLookups.pricingEvents());
        job.start();
        SimTransaction transaction = new SimTransaction(job.world, job.only(ROWS));
        transaction.send(new Entry(TEXT.encode("other"), TEXT.encode("1"), List.of()));
        ending.accept(transaction);
        job.pass(2);
        job.use("key");
        job.pass(30);
        return job;
    }

    private static StagedResults keeping(int partitions, Settings settings) {
        Job code = Job.reading(INPUT, TEXT, TEXT)
                .keeping(LAST)
                .answering((_, state) -> TEXT.encode(state.state(LAST).orElse("")))
                .process((_, value, context) -> context.state(LAST).set(value));
        StagedResults job = new StagedResults(code, settings) {};
        job.cluster.kafka().grow(INPUT, partitions);
        return job;
    }

    private static void startOn(StagedResults job, int workers, int machines) {
        job.cluster.controllers().forEach(job.cluster::boot);
        job.cluster.ensureWorkers(machines);
        job.operator.watch();
        job.pass(15);
        job.operator.client().command(new Command.Rescale(workers), _ -> {});
        job.pass(10);
    }

    /** Lets a job's code take time on whichever worker runs it. */
    private static final class Processors {
        private final List<StagedResults> jobs = new ArrayList<>();

        StagedResults of(StagedResults job) {
            jobs.add(job);
            return job;
        }

        String spend(long nanos, String result) {
            for (StagedResults job : jobs) {
                job.cluster.workers().stream()
                        .filter(worker -> nanos > 0
                                && worker.host().equals(job.world.timeline().speaker()))
                        .forEach(worker -> worker.loop().spend(nanos));
            }
            return result;
        }
    }
}
