package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.problem.CallProblem;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.ProblemCode;
import dev.tidewater.verify.sim.check.GrowthChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.clients.GrowthSenders;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When a job follows its input to more partitions by itself, and what an operator can do when it does not. The input begins with four. */
class GrowingInputTest {
    private static final Tallies.Shape UNTIMED = new Tallies.Shape(0, false);

    private Scenario scenario = Scenario.ofFleet(4);
    private final World world = World.create(new Dice(1).fork());
    private final GrowthChecker checker = new GrowthChecker(UNTIMED, world.coverage());
    private final List<String> deadLetters = new ArrayList<>();
    private final List<Integer> counted = new ArrayList<>();
    private Cluster cluster;
    private Operator operator;
    private GrowthSenders senders;
    private Predicate<Partition> isReadable = _ -> true;
    private int endsConfirmed;

    @Test
    void itGoesOnByItselfWithinHalfASecond() {
        startTallies();

        grow(6);
        senders.touchEverything();
        world.timeline().runFor(500 * MILLIS);

        assertThat(checker.missingEvent()).isEmpty();
        awaitNoProblem();
    }

    @Test
    void aProducersOrderHoldsWhileADeposedLeaderSaysThatTheOldPartitionHasEnded() {
        startTallies();
        grow(8);
        awaitNoProblem();
        // Whether a worker is misled is a matter of chance, so each broker is deposed for each new partition.
        for (int producer = 0; producer < 4 * SimKafka.BROKERS; producer++) {
            String key = senders.keyIn(4 + producer / SimKafka.BROKERS);
            Runnable end = cluster.kafka().broker(producer % SimKafka.BROKERS).depose();
            // A read that is already waiting would still be given the first record.
            world.timeline().runFor(600 * MILLIS);
            senders.send(producer, key);
            senders.learn(producer);
            senders.send(producer, key);
            awaitResults();
            end.run();
        }
    }

    @Test
    void noEndsAreConfirmedOnceAllProducersUseTheNewNumberUntilTheNextGrowth() {
        startTallies();
        assertThat(sayAllUse(4).kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
        grow(6);
        awaitNoProblem();
        assertThat(sayAllUse(12).text()).contains("has not followed");
        assertThat(endsConfirmedForEveryKey()).isPositive();

        assertThat(sayAllUse(6).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        awaitNoProblem();
        assertThat(endsConfirmedForEveryKey()).as("the last ends").isPositive();
        assertThat(endsConfirmedForEveryKey()).isZero();
        IntStream.range(0, 20).forEach(_ -> senders.sendBy(4));
        awaitResults();

        grow(12);
        awaitNoProblem();
        assertThat(endsConfirmedForEveryKey()).isPositive();
        assertThat(endsConfirmedForEveryKey()).isPositive();
    }

    @Test
    void whatWasSentBeforeAllProducersUsedTheNewNumberKeepsItsOrder() {
        startTallies();
        grow(8);
        awaitNoProblem();
        isReadable = partition -> partition.index() != 1;
        // A read that is already waiting would still be given the first record.
        world.timeline().runFor(SECONDS);
        senders.send(0, senders.keyIn(5));
        senders.learnNow();

        assertThat(sayAllUse(8).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        world.timeline().runFor(SECONDS);
        senders.send(0, senders.keyIn(5));
        world.timeline().runFor(SECONDS);
        isReadable = _ -> true;

        awaitResults();
    }

    @Test
    void aRebalanceHasEachPartitionReadByOneWorker() {
        scenario = Scenario.ofFleet(12);
        startTallies();
        operator.client().command(new Command.Rescale(3), _ -> {});
        awaitNoProblem();
        grow(18);
        awaitNoProblem();
        assertThat(partitionsReadByAllWorkers()).isGreaterThan(18);

        operator.client().command(new Command.Rebalance(), _ -> {});
        senders.touchEverything();
        awaitNoProblem();

        awaitResults();
        assertThat(partitionsReadByAllWorkers()).isEqualTo(18);
    }

    @Test
    void aJobThatWasDownAsksForTheNumbersThatItMayHaveMissed() {
        startTallies();
        cluster.machines().forEach(Machine::losePower);
        grow(6);
        senders.touchEverything();
        grow(12);
        senders.touchEverything();
        cluster.machines().forEach(cluster::boot);

        assertThat(awaitProblem(InputProblem.INPUT_GREW).remedy()).contains("tidewater follow-input --stage tallied");
        world.timeline().runFor(10 * SECONDS);
        assertThat(follow(false).text()).contains("may have missed", "from 4 to 12", "--partition-counts");
        assertThat(follow(true, 6).kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
        assertThat(follow(true, 12, 6).kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
        assertThat(follow(true, 6, 12, 24).text()).contains("up to its present 12");
        assertThat(checker.missingEvent()).isPresent();

        assertThat(follow(true, 4, 6, 12).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        awaitResults();
        awaitNoProblem();
        assertThat(follow(true).text()).contains("no worker has seen");
    }

    @Test
    void workersThatWerePausedForTwoSecondsMayHaveMissedANumber() {
        startTallies();
        cluster.machines()
                .forEach(machine ->
                        world.timeline().after(2 * SECONDS, machine.loop().pause()));
        grow(6);
        senders.touchEverything();
        world.timeline().runFor(300 * MILLIS);
        grow(12);
        world.timeline().runFor(10 * SECONDS);

        assertThat(follow(true, 6, 12).text()).contains("may have missed");
        awaitResults();
    }

    @Test
    void aProducerThatGoesByANumberWhichCameAndWentUnseenBlocksItsRangesUntilThatIsTakenUp() {
        startCounting();
        grow(6);
        senders.learn(1);
        grow(12);
        senders.learn(2);
        awaitNoProblem();
        IntStream.range(0, 3000).forEach(event -> senders.send(event % 3, "k" + event / 3));

        assertThat(awaitProblem(InputProblem.INPUT_GREW).text())
                .containsPattern("unless the topic had (5 or )?6")
                .contains("--partition-counts");
        world.timeline().runFor(5 * SECONDS);
        assertThat(follow(true, 6).text()).contains("from 4 to 6 to 12");
        awaitNoProblem();
        assertCountedOnce(3000);
    }

    @Test
    void twoNumbersThatComeToLightAfterAFurtherGrowthLoseNoRecord() {
        startCounting();
        grow(6);
        senders.learn(1);
        grow(9);
        senders.learn(2);
        grow(12);
        awaitNoProblem();
        IntStream.range(0, 600).forEach(event -> senders.send(event % 3, "k" + event / 3));
        awaitProblem(InputProblem.INPUT_GREW);
        grow(24);
        world.timeline().runFor(5 * SECONDS);

        assertThat(follow(true, 6, 9).text()).contains("from 4 to 6 to 9 to 12 to 24");
        awaitNoProblem();
        assertCountedOnce(600);
    }

    @Test
    void aHeldRecordCountsAlthoughAnotherRangeHadPassedItAtAFurtherGrowth() {
        startCounting();
        grow(6);
        produceByFive(1, "0 0");
        world.timeline().runFor(5 * SECONDS);
        grow(12);
        world.timeline().runFor(5 * SECONDS);

        follow(true, 5);
        awaitNoProblem();
        assertCountedOnce(1);
    }

    @Test
    void aStrayThatFitsANumberInBetweenHoldsOnlyItsRangeUntilTheAdviceIsFollowed() {
        startCounting();
        grow(6);
        awaitNoProblem();
        produce(5, senders.keyIn(0), "fits no number");
        await("its rejection", () -> deadLetters.size() == 1);

        produceByFive(0, "fits five");
        assertThat(awaitProblem(InputProblem.INPUT_GREW).remedy()).contains("tidewater follow-input --stage tallied");
        senders.send(0, senders.keyIn(1));
        await("another range's event", () -> counted.size() == 1);
        assertThat(deadLetters).hasSize(1);

        assertThat(follow(true).text()).contains("from 4 to 6.", "rejected as misplaced");
        awaitNoProblem();
        assertThat(deadLetters).containsExactly("fits no number", "fits five");
    }

    @Test
    void noStrayBlocksAGrowthThatWasAnnounced() {
        startCounting();
        assertThat(follow(true, 6).text()).contains("goes from 4 to 6");
        grow(6);
        produceByFive(0, "stray");
        await("its rejection", () -> deadLetters.size() == 1);
    }

    @Test
    void anAnnouncementSaysNothingOfAGrowthToAnotherNumber() {
        startCounting();
        follow(true, 60);
        grow(6);
        produceByFive(0, "in doubt");
        world.timeline().runFor(10 * SECONDS);
        assertThat(awaitProblem(InputProblem.INPUT_GREW).text()).contains("had 5 partitions");
        assertThat(deadLetters).isEmpty();
    }

    @Test
    void keysThatComeBackSoonAfterAGrowthNeedAnOperator() {
        startTallies();
        grow(6);
        senders.touchEverything();
        awaitResults();

        grow(8);
        senders.touchEverything();
        world.timeline().runFor(10 * SECONDS);

        assertThat(checker.missingEvent()).isPresent();
        assertThat(follow(false).text()).contains("back in a partition").doesNotContain("may have missed");
        assertThat(follow(true).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        awaitResults();
    }

    @Test
    void aKeyThatComesBackBeforeTheJobHasNoticedDoesNotOvertakeItself() {
        startTallies();
        grow(6);
        senders.learnNow();
        awaitNoProblem();
        String key = keyThat(each -> scenario.partitionOf(each, 6) == 4 && scenario.partitionOf(each, 8) == 0);

        senders.send(0, key);
        grow(8);
        senders.learnNow();
        senders.send(0, key);
        world.timeline().runFor(5 * SECONDS);
        follow(true);
        awaitResults();
    }

    @Test
    void onceAGrowthIsCompleteTheNextMayBeToAnyNumber() {
        startTallies();
        grow(6);
        senders.touchEverything();
        world.timeline().runFor(21 * 60 * SECONDS);

        senders.touchEverything();
        grow(8);
        senders.send(1, senders.keyIn(0));
        senders.learnWithin(10 * MILLIS);
        world.timeline().runFor(SECONDS);
        senders.touchEverything();

        awaitResults();
    }

    @Test
    void recordsThatANewPartitionLosesUnreadAreSkippedOnlyWhenAnOperatorSaysSo() {
        startTallies();
        grow(6);
        awaitNoProblem();
        cluster.workers().forEach(Machine::losePower);
        produce(5, "lost", "0 0");
        partition(5).trim(partition(5).extent().end());
        senders.touchEverything();
        cluster.workers().forEach(cluster::boot);

        assertThat(awaitProblem(InputProblem.INPUT_TRIMMED).text()).contains("tallied-5");
        world.timeline().runFor(5 * SECONDS);

        assertThat(remedy(new Remedy.ResetInput("", false, List.of()), true).text())
                .contains("tallied-5: offsets 0 to 0 are never processed");
        awaitResults();
    }

    @Test
    void aGrownTopicThatIsCreatedAgainIsReadFromItsStart() {
        startTallies();
        grow(6);
        senders.touchEverything();
        awaitResults();

        cluster.kafka().recreate(Tallies.INPUT, 6);
        senders.touchEverything();
        awaitProblem(InputProblem.INPUT_RECREATED);

        assertThat(remedy(new Remedy.ResetInput("", false, List.of()), true).kind())
                .isEqualTo(RemedyAnswer.Kind.APPLIED);
        awaitResults();
    }

    @Test
    void aRecordThatBlocksItsRangeIsNamedAndSkippedWhereKafkaHasIt() {
        start(Job.reading(Tallies.INPUT, Codecs.STRING, Codecs.STRING)
                .deadLetters(Tallies.REJECTS)
                .onFailure(OnFailure.HOLD)
                .process((_, _, context) -> {
                    throw new IllegalStateException("from partition "
                            + context.inputRecord().orElseThrow().partition());
                }));
        grow(6);
        produce(5, senders.keyIn(5), "poison");

        Problem blocked = awaitProblem(CallProblem.RECORD_BLOCKED);
        assertThat(blocked.text()).contains("from partition 5", "--partition 5 --offset 0");
        CallSite site = CallSite.ofRecord(Tallies.INPUT, new Partition(Tallies.INPUT, 5), 0);
        assertThat(remedy(new Remedy.SkipRecord(site, true, false), true).kind())
                .isEqualTo(RemedyAnswer.Kind.APPLIED);

        awaitNoProblem();
        assertThat(deadLetters).containsExactly("poison");
        await(
                "the skip to be spent",
                () -> remedy(new Remedy.SkipRecord(site, true, false), false)
                        .text()
                        .contains("already gone past"));
    }

    @Test
    void aStageThatIsNotPartitionedByKeyAsksUnlessTheNumberIsAMultiple() {
        start(Job.reading(Tallies.INPUT, Codecs.STRING, Codecs.STRING)
                .partitionedBy(Partitioner.NONE)
                .deadLetters(Tallies.REJECTS)
                .process((_, value, _) -> {
                    throw new BadRecordException(value);
                }));
        grow(8);
        produce(7, "any", "first");
        await("the first record", () -> deadLetters.size() == 1);

        grow(9);
        produce(8, "any", "second");
        world.timeline().runFor(10 * SECONDS);
        assertThat(follow(false).text()).contains("not partitioned by key");
        assertThat(deadLetters).hasSize(1);

        follow(true);
        awaitNoProblem();
        assertThat(deadLetters).containsExactly("first", "second");
    }

    private long partitionsReadByAllWorkers() {
        return operator.status().orElseThrow().workers().stream()
                .mapToLong(worker -> worker.ranges().stream()
                        .flatMap(range -> range.sources().stream())
                        .map(source -> source.partition())
                        .distinct()
                        .count())
                .sum();
    }

    private int endsConfirmedForEveryKey() {
        int before = endsConfirmed;
        senders.touchEverything();
        awaitResults();
        return endsConfirmed - before;
    }

    private boolean passes(String method, Object[] arguments) {
        endsConfirmed += method.equals("confirmEnd") ? 1 : 0;
        return !method.equals("readOn") || isReadable.test((Partition) arguments[0]);
    }

    private RemedyAnswer sayAllUse(int count) {
        return remedy(new Remedy.FollowInput("", List.of(), Optional.of(count)), true);
    }

    private void startTallies() {
        start(Tallies.job(UNTIMED, scenario.partitioner()));
        cluster.kafka().observe(checker);
        senders.touchEverything();
        awaitResults();
    }

    /** Without the checker, which would insist on each producer's order and know no stray. */
    private void startCounting() {
        start(Tallies.job(UNTIMED, scenario.partitioner()));
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(Tallies.RESULTS)) {
                String result = new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8);
                counted.add(Integer.parseInt(result.split(" ", -1)[1]));
            }
        });
    }

    private void assertCountedOnce(int events) {
        assertThat(deadLetters).isEmpty();
        assertThat(counted.stream().sorted())
                .containsExactlyElementsOf(IntStream.range(0, events).boxed().toList());
    }

    /** A record that five partitions would place, but neither four nor six. Home 0 takes its partition's strays. */
    private void produceByFive(int home, String value) {
        produce(
                4,
                keyThat(key -> scenario.partitionOf(key) == home
                        && scenario.partitionOf(key, 5) == 4
                        && scenario.partitionOf(key, 6) != 4),
                value);
    }

    private static String keyThat(Predicate<String> fits) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "k" + number)
                .filter(fits)
                .findFirst()
                .orElseThrow();
    }

    private void start(Job job) {
        Trace.silence();
        cluster = new Cluster(world, scenario, _ -> job);
        operator = new Operator(world, scenario, cluster, Optional::empty);
        senders = new GrowthSenders(world, scenario, cluster.kafka(), checker);
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(Tallies.REJECTS)) {
                deadLetters.add(new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8));
            }
        });
        cluster.tap((_, ports) -> LogTap.around(ports, this::passes));
        cluster.start();
        operator.watch();
        await(
                "the workers",
                () -> operator.status()
                        .filter(status ->
                                status.workers().size() == cluster.workers().size())
                        .isPresent());
        operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
        awaitNoProblem();
    }

    private void grow(int count) {
        cluster.kafka().grow(Tallies.INPUT, count);
    }

    private SimPartition partition(int index) {
        return cluster.kafka().partitions(Tallies.INPUT).get(index);
    }

    private void produce(int index, String key, String value) {
        Entry entry = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(value), List.of());
        partition(index).produce(List.of(entry), world.timeline().wallMillis(), 0);
    }

    private RemedyAnswer follow(boolean confirmed, Integer... counts) {
        return remedy(new Remedy.FollowInput("", List.of(counts)), confirmed);
    }

    private RemedyAnswer remedy(Remedy remedy, boolean confirmed) {
        List<Result<RemedyAnswer>> answers = new ArrayList<>();
        operator.client().remedy(remedy, confirmed, answers::add);
        await("an answer", () -> !answers.isEmpty());
        return ((Result.Ok<RemedyAnswer>) answers.getFirst()).value();
    }

    private Problem awaitProblem(ProblemCode code) {
        await(code.toString(), () -> problems().anyMatch(problem -> problem.is(code)));
        return problems().filter(problem -> problem.is(code)).findFirst().orElseThrow();
    }

    /** It gives the workers time to find one first. */
    private void awaitNoProblem() {
        world.timeline().runFor(3 * SECONDS);
        await(
                "a healthy job",
                () -> operator.status().isPresent() && problems().findAny().isEmpty());
    }

    private Stream<Problem> problems() {
        return operator.status().stream().flatMap(status -> status.problems().stream());
    }

    private void awaitResults() {
        Patience.forSavepoints(world, cluster).await("every result", checker::missingEvent);
    }

    private void await(String goal, BooleanSupplier reached) {
        Patience.forSavepoints(world, cluster)
                .await(
                        goal,
                        () -> reached.getAsBoolean()
                                ? Optional.empty()
                                : Optional.of("the problems are " + problems().toList()));
    }
}
