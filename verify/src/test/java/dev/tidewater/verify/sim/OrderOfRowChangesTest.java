package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedResults.RESULTS;
import static dev.tidewater.verify.sim.StagedResults.ROWS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static dev.tidewater.verify.sim.StagedResults.number;
import static dev.tidewater.verify.sim.StagedResults.word;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Spellings;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A row's changes reach a join from several partitions, or under several spellings of its key, and must count in the order in which Kafka got them.
 * A result is the row that its event saw, or "none".
 */
class OrderOfRowChangesTest {
    private static final List<String> LOWER = StagedResults.keys(20);
    private static final List<String> UPPER =
            LOWER.stream().map(key -> key.toUpperCase(Locale.ROOT)).toList();

    @Nested
    class ARowThatIsDeletedAndWrittenInOneMillisecond extends Rows {
        ARowThatIsDeletedAndWrittenInOneMillisecond() {
            super(joining(Spellings.ANY_CASE), 1);
        }

        @Test
        void isFound() {
            assertThat(rowsAfterRewriting(LOWER, LOWER)).containsOnly("second");
        }

        /** Each spelling is the newer for half of the rows, so that no order of spellings can be right. */
        @Test
        void isFoundIfItsSpellingChanges() {
            List<String> rows = rowsAfterRewriting(halves(LOWER, UPPER), halves(UPPER, LOWER));

            assertThat(rows).containsOnly("second");
        }

        @Test
        void staysDeletedIfTheTombstoneComesSecond() {
            startJoining();
            halves(LOWER, UPPER).forEach(key -> write(ROWS, key, "first"));
            writeEach(ROWS, halves(UPPER, LOWER), null);

            assertThat(lookUpEachRow()).containsOnly("none");
        }

        private List<String> rowsAfterRewriting(List<String> before, List<String> after) {
            startJoining();
            writeEach(ROWS, before, "first");
            before.forEach(key -> write(ROWS, key, null));
            writeEach(ROWS, after, "second");
            return lookUpEachRow();
        }
    }

    @Nested
    class ARowThatIsRespeltAcrossPartitionsInOneMillisecond extends Rows {
        ARowThatIsRespeltAcrossPartitionsInOneMillisecond() {
            super(joining(Spellings.ANY_CASE), 4);
        }

        @Test
        void isFoundAfterABacklog() {
            startJoining();
            writeEach(ROWS, halves(LOWER, UPPER), "first");
            whileTheWorkersAreAway(() -> {
                halves(LOWER, UPPER).forEach(key -> write(ROWS, key, null));
                writeEach(ROWS, halves(UPPER, LOWER), "second");
            });

            assertThat(lookUpEachRow()).containsOnly("second");
        }
    }

    /** Two ranges read the table's one partition, and each passes on the contracts of its own hashes. */
    @Nested
    class APartitionThatTwoWorkersRead extends Rows {
        APartitionThatTwoWorkersRead() {
            super(joiningARekeyedTable(), 1);
        }

        @Test
        void ordersARowsChangesWhateverTheirTimestamps() {
            startJoining();
            cluster.ensureWorkers(4);
            pass(10);
            operator.client().command(new Command.Rescale(4), _ -> {});
            pass(20);
            assertThat(operator.status().orElseThrow().ranges())
                    .filteredOn(range -> range.range().partition() == partitionIdOf(ROWS))
                    .hasSizeGreaterThan(1);

            long stampMillis = nowMillis();
            for (String version : List.of("first", "second", "third")) {
                long olderMillis = --stampMillis;
                LOWER.forEach(customer ->
                        write(only(ROWS), version + " contract of " + customer, customer + " " + version, olderMillis));
            }
            pass(3);

            assertThat(lookUpEachRow()).containsOnly("third");
        }

        private int partitionIdOf(String stage) {
            return operator.status().orElseThrow().stages().stream()
                    .filter(each -> each.name().equals(stage))
                    .findFirst()
                    .orElseThrow()
                    .ids()
                    .firstPartition();
        }
    }

    /** A value is its time and its name. */
    @Nested
    class AJoinAsOfATimeField extends Rows {
        AJoinAsOfATimeField() {
            super(joiningAsOf(), 4);
        }

        @Test
        void keepsARowDeletedInABacklog() {
            assertThat(rowsAfterABacklog(() -> delete(LOWER))).containsOnly("none");
        }

        @Test
        void keepsItDeletedIfTheTombstoneHasAnotherSpelling() {
            List<String> rows = rowsAfterABacklog(() -> delete(UPPER));

            assertThat(rows).containsOnly("none");
        }

        @Test
        void findsARowThatWasWrittenAgainInABacklog() {
            assertThat(rowsAfterABacklog(() -> writeAgainAs(LOWER))).containsOnly("second");
        }

        @Test
        void findsItUnderAnotherSpelling() {
            List<String> rows = rowsAfterABacklog(() -> writeAgainAs(UPPER));

            assertThat(rows).containsOnly("second");
        }

        /** Times lag behind timestamps and go back and forth, so a deletion often hides a row, or is pulled ahead by one. */
        @ParameterizedTest
        @ValueSource(ints = {1, 2, 3})
        void givesEachUseWhatItWouldGetWithOneSpelling(int seed) {
            assertThat(usesAmongRandomChanges(seed, UPPER))
                    .containsExactlyInAnyOrderElementsOf(new AJoinAsOfATimeField().usesAmongRandomChanges(seed, LOWER));
        }

        private List<String> usesAmongRandomChanges(int seed, List<String> otherSpelling) {
            Random random = new Random(seed);
            startOneWorker();
            moveTime();
            whileTheWorkersAreAway(() -> {
                for (int round = 0; round < 10; round++) {
                    for (int row = 0; row < LOWER.size(); row++) {
                        String key = (random.nextBoolean() ? LOWER : otherSpelling).get(row);
                        String value = nowMillis() - 100 * random.nextInt(9) + " " + row + "/" + round;
                        write(ROWS, key, random.nextInt(3) == 0 ? null : value);
                        write(INPUT, LOWER.get(row), nowMillis() + " use");
                    }
                    passMillis(300);
                }
            });
            moveTime();
            pass(10);
            return healthyResults(10 * LOWER.size());
        }

        private void delete(List<String> spelling) {
            writeEach(ROWS, spelling, null);
        }

        private void writeAgainAs(List<String> spelling) {
            delete(spelling);
            delete(LOWER);
            writeEach(ROWS, spelling, nowMillis() + " second");
        }

        private List<String> rowsAfterABacklog(Runnable changes) {
            startOneWorker();
            moveTime();
            whileTheWorkersAreAway(() -> {
                writeEach(ROWS, LOWER, nowMillis() + " first");
                changes.run();
            });
            moveTime();
            writeEach(INPUT, LOWER, nowMillis() + " use");
            moveTime();
            pass(10);
            return healthyResults(LOWER.size());
        }

        private void moveTime() {
            List<String> others = LOWER.stream().map(key -> "other " + key).toList();
            writeEach(ROWS, others, nowMillis() + " other");
            writeEach(INPUT, others, nowMillis() + " other");
        }
    }

    /** A result is the number of a use, and that of the plan which it saw. */
    @Nested
    class ATopicThatIsJoinedWithItself extends Rows {
        ATopicThatIsJoinedWithItself() {
            super(joiningOneTopic(), 4);
        }

        @Test
        void givesEachUseOfABacklogThePlanBeforeIt() {
            assertThat(usesWithAnotherPlan(LOWER)).isEmpty();
        }

        @Test
        void alsoIfUsesAndPlansAreSpeltDifferently() {
            List<String> wrong = usesWithAnotherPlan(UPPER);

            assertThat(wrong).as("uses with another plan").isEmpty();
        }

        @Test
        void keepsTheOrderOfOneSpellingWhateverItsTimestamps() {
            startOneWorker();
            whileTheWorkersAreAway(() -> {
                long stampMillis = nowMillis();
                for (int round = 0; round < 5; round++) {
                    for (String key : LOWER) {
                        write(partitionOf(INPUT, key), key, "plan " + round, stampMillis);
                        write(partitionOf(INPUT, key), key, "use " + round, stampMillis - round % 2 * 60_000);
                    }
                }
            });

            assertThat(withAnotherPlan(5)).isEmpty();
        }

        @Test
        void goesByTimestampsBetweenSpellingsInAFullStop() {
            startOneWorker();
            whileAway(cluster.machines(), () -> IntStream.range(0, 5).forEach(round -> planAndUse(round, UPPER)));

            assertThat(withAnotherPlan(5)).isEmpty();
        }

        @Test
        void ordersSpellingsOnceAJobOfLevelThreeHasBeenRaised() {
            cluster.pinFeatureLevel(3);
            startOneWorker();
            planAndUse(0, UPPER);
            order(new Remedy.RaiseFeatureLevel(Optional.of(4)));
            planAndUse(1, UPPER);
            whileTheWorkersAreAway(() -> IntStream.range(2, 5).forEach(round -> planAndUse(round, UPPER)));

            assertThat(withAnotherPlan(5)).isEmpty();
        }

        private List<String> usesWithAnotherPlan(List<String> spellingOfUses) {
            startOneWorker();
            planAndUse(0, spellingOfUses);
            whileTheWorkersAreAway(() -> IntStream.range(1, 5).forEach(round -> planAndUse(round, spellingOfUses)));
            return withAnotherPlan(5);
        }

        private List<String> withAnotherPlan(int rounds) {
            return healthyResults(rounds * LOWER.size()).stream()
                    .filter(result -> !word(result, 0).equals(word(result, 1)))
                    .toList();
        }

        private void planAndUse(int round, List<String> spellingOfUses) {
            writeEach(INPUT, LOWER, "plan " + round);
            writeEach(INPUT, spellingOfUses, "use " + round);
        }
    }

    /** The topic is keyed by contract, and each change names the customer whose row it is. */
    @Nested
    class ATableBehindAKeyBy extends Rows {
        ATableBehindAKeyBy() {
            super(joiningARekeyedTable(), 4);
        }

        @Test
        void endsOnEachRowsLastChange() {
            startJoining();
            changeEachRowThreeTimes();

            assertThat(lookUpEachRow()).containsOnly("third");
        }

        @Test
        void alsoAfterABacklog() {
            startJoining();
            whileTheWorkersAreAway(this::changeEachRowThreeTimes);

            assertThat(lookUpEachRow()).containsOnly("third");
        }

        @Test
        void alsoAfterItsFirstLoad() {
            changeEachRowThreeTimes();
            startJoining();

            assertThat(lookUpEachRow()).containsOnly("third");
        }

        @Test
        void alsoOnceAJobOfLevelThreeHasBeenRaised() {
            cluster.pinFeatureLevel(3);
            startJoining();
            LOWER.forEach(customer -> write(ROWS, "contract of " + customer, customer + " earlier"));
            pass(3);
            order(new Remedy.RaiseFeatureLevel(Optional.of(4)));
            pass(10);
            whileTheWorkersAreAway(this::changeEachRowThreeTimes);

            assertThat(lookUpEachRow()).containsOnly("third");
        }

        private void changeEachRowThreeTimes() {
            for (String version : List.of("first", "second", "third")) {
                LOWER.forEach(customer -> write(ROWS, version + " contract of " + customer, customer + " " + version));
                pass(3);
            }
        }
    }

    /** Each row has had a change, and its next has another sender's key. */
    @Nested
    class ARowWithANoteOfItsLastChange extends Rows {
        ARowWithANoteOfItsLastChange() {
            super(joiningARekeyedTable(), 4);
        }

        @Test
        void takesABackdatedChangeThatFollowsAtOnce() {
            startJoining();
            pass(10);
            for (String customer : LOWER) {
                change(customer, "first", 0);
                passMillis(40);
                change(customer, "second", 60_000);
                passMillis(330);
            }

            assertThat(lookUpEachRow()).containsOnly("second");
        }

        /** Some rows' changes then have windows that overlap. */
        @Test
        void takesOneThatFollowsWithinMilliseconds() {
            changeEachRowTwice(23, 307);

            assertThat(lookUpEachRow()).containsOnly("second");
        }

        @Test
        void alsoIfTheRangesThatReadThemRace() {
            changeEachRowTwice(20, 317);

            KnownBug.expectFailure(
                    "FR5b", "first", () -> assertThat(lookUpEachRow()).containsOnly("second"));
        }

        private void changeEachRowTwice(int apartMillis, int betweenRowsMillis) {
            startJoining();
            pass(10);
            for (String customer : LOWER) {
                change(customer, "first", 0);
                passMillis(apartMillis);
                change(customer, "second", 60_000);
                passMillis(betweenRowsMillis);
            }
        }

        @Test
        void takesAChangeThatUsesTheOffsetOfALostOne() {
            startJoining();
            IntStream.range(0, 5).forEach(_ -> LOWER.forEach(customer -> change(customer, "lost", 0)));
            pass(10);

            cluster.kafka().partitions(ROWS).forEach(partition -> partition.truncate(0));
            refillAndReadAgain(0);

            assertThat(lookUpEachRow()).containsOnly("refilled");
        }

        @Test
        void takesTheOlderStampsOfATopicThatIsCreatedAgain() {
            startJoining();
            LOWER.forEach(customer -> change(customer, "first", 0));
            pass(10);

            cluster.kafka().recreate(ROWS, 4);
            refillAndReadAgain(600_000);

            assertThat(lookUpEachRow()).containsOnly("refilled");
        }

        private void refillAndReadAgain(long ageMillis) {
            LOWER.forEach(customer -> change(customer, "refilled", ageMillis));
            pass(20);
            List<InputState.Position> starts = IntStream.range(0, 4)
                    .mapToObj(partition -> new InputState.Position(partition, 0))
                    .toList();
            assertThat(order(new Remedy.ResetInput(ROWS, false, starts)).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
            pass(20);
        }

        private void change(String customer, String version, long ageMillis) {
            String contract = version + " contract of " + customer;
            write(partitionOf(ROWS, contract), contract, customer + " " + version, nowMillis() - ageMillis);
        }
    }

    @Nested
    class ATableThatIsWrittenRoundRobin extends Rows {
        ATableThatIsWrittenRoundRobin() {
            super(joiningARekeyedTable(Partitioner.NONE), 4);
        }

        @Test
        void isLoadedInTheOrderOfItsTimestamps() {
            List<SimPartition> partitions = cluster.kafka().partitions(ROWS);
            int sent = 0;
            for (String version : List.of("first", "second", "third")) {
                for (String customer : LOWER) {
                    write(partitions.get(sent++ % partitions.size()), customer, customer + " " + version, nowMillis());
                }
                sent++;
                pass(1);
            }
            startJoining();

            assertThat(lookUpEachRow()).containsOnly("third");
        }

        /** Each partition has the older change of half of the rows, so that no order of reading can be right. */
        @Test
        void putsABackdatedChangeFirstInAFullStop() {
            startJoining();
            List<SimPartition> partitions = cluster.kafka().partitions(ROWS);
            whileAway(cluster.machines(), () -> {
                for (int row = 0; row < LOWER.size(); row++) {
                    String customer = LOWER.get(row);
                    write(partitions.get(row % 2), "a " + customer, customer + " older", nowMillis() - 60_000);
                    pass(1);
                    write(partitions.get(1 - row % 2), "b " + customer, customer + " newer", nowMillis());
                }
            });
            List<String> rows = lookUpEachRow();

            assertThat(rows).containsOnly("newer");
        }

        /** A restored job has no ticks either, so the idle partition's window begins before the first changes. */
        @Test
        void keepsABackdatedChangeThatFollowsAnotherOnceTheTicksAreLost() {
            startJoining();
            List<SimPartition> partitions = cluster.kafka().partitions(ROWS);
            write(partitions.get(1), "filler", "nobody idle", nowMillis());
            pass(3);
            LOWER.forEach(
                    customer -> write(partitions.get(0), "a " + customer, customer + " older", nowMillis() - 300_000));
            pass(3);
            whileAway(cluster.machines(), () -> {
                cluster.kafka().recreate(Cluster.TOPICS.ticks(), 1);
                LOWER.forEach(customer ->
                        write(partitions.get(1), "b " + customer, customer + " newer", nowMillis() - 600_000));
            });

            assertThat(lookUpEachRow()).containsOnly("newer");
        }

        /** Most such pairs lie within one tick. */
        @Test
        void alsoInABacklogIfTheNextFollowsWithinMilliseconds() {
            startJoining();
            List<SimPartition> partitions = cluster.kafka().partitions(ROWS);
            whileTheWorkersAreAway(() -> {
                for (int row = 0; row < LOWER.size(); row++) {
                    String customer = LOWER.get(row);
                    write(partitions.get(row % 2), "a " + customer, customer + " older", nowMillis() - 60_000);
                    passMillis(30);
                    write(partitions.get(1 - row % 2), "b " + customer, customer + " newer", nowMillis());
                    passMillis(333);
                }
            });

            assertThat(lookUpEachRow()).containsOnly("newer");
        }

        /** The older changes wait in a partition that has lost other rows' changes, until the operator has reset it. */
        @Test
        void alsoIfAResetFollowsALostTail() {
            startJoining();
            List<SimPartition> partitions = cluster.kafka().partitions(ROWS);
            SimPartition blocked = partitions.getFirst();
            IntStream.range(0, 50).forEach(_ -> write(blocked, "filler", "nobody lost", nowMillis()));
            pass(10);
            blocked.truncate(0);
            pass(10);
            LOWER.forEach(customer -> write(blocked, "a " + customer, customer + " older", nowMillis()));
            pass(2);
            LOWER.forEach(customer -> write(partitions.getLast(), "b " + customer, customer + " newer", nowMillis()));
            pass(10);

            assertThat(order(new Remedy.ResetInput(ROWS, false, List.of(new InputState.Position(0, 0))))
                            .kind())
                    .isEqualTo(RemedyAnswer.Kind.APPLIED);
            pass(20);

            assertThat(lookUpEachRow()).containsOnly("newer");
        }

        /** The older changes lie behind a record that expires in a full stop, so they are read last. */
        @Test
        void keepsTheNewerChangeIfAResetOnlySkipsAnExpiredHead() {
            startJoining();
            List<SimPartition> partitions = cluster.kafka().partitions(ROWS);
            SimPartition blocked = partitions.getFirst();
            whileAway(cluster.machines(), () -> {
                write(blocked, "filler", "nobody expired", nowMillis());
                blocked.trim(blocked.extent().end());
                LOWER.forEach(customer -> write(blocked, "a " + customer, customer + " older", nowMillis()));
                pass(2);
                LOWER.forEach(
                        customer -> write(partitions.getLast(), "b " + customer, customer + " newer", nowMillis()));
            });

            assertThat(order(new Remedy.ResetInput(ROWS, false, List.of())).kind())
                    .isEqualTo(RemedyAnswer.Kind.APPLIED);
            pass(20);

            assertThat(lookUpEachRow()).containsOnly("newer");
        }
    }

    /** The table goes from one partition to two, and one of its writers does not know that yet. */
    @Nested
    class AGrownTableWithAWriterThatIsBehind extends Rows {
        AGrownTableWithAWriterThatIsBehind() {
            super(joining(TEXT), 1);
        }

        @Test
        void endsOnEachRowsLastChange() {
            startAndGrow();
            changeByEachWriter();

            assertThat(lookUpEachRow()).containsOnly("last");
        }

        @Test
        void alsoAfterABacklog() {
            startAndGrow();
            whileTheWorkersAreAway(this::changeByEachWriter);

            List<String> rows = lookUpEachRow();
            assertThat(rows).containsOnly("last");
        }

        /** Such a timestamp says from when the row is valid. */
        @Test
        void keepsOneWritersOrderThroughAFullStopIfItBackdatesAChange() {
            startAndGrow();
            whileAway(cluster.machines(), () -> {
                LOWER.forEach(key -> write(only(ROWS), key, "replaced", nowMillis()));
                pass(3);
                LOWER.forEach(key -> write(partitionOf(ROWS, key), key, "last", nowMillis() - 3_600_000));
            });

            assertThat(lookUpEachRow()).containsOnly("last");
        }

        @Test
        void alsoIfItBackdatesBothChanges() {
            startAndGrow();
            whileAway(cluster.machines(), () -> {
                LOWER.forEach(key -> write(only(ROWS), key, "replaced", nowMillis() - 1_800_000));
                pass(3);
                LOWER.forEach(key -> write(partitionOf(ROWS, key), key, "last", nowMillis() - 3_600_000));
            });

            assertThat(lookUpEachRow()).containsOnly("last");
        }

        @Test
        void alsoIfItsTombstoneHasTheTimestampOfTheRow() {
            startAndGrow();
            whileAway(cluster.machines(), () -> {
                long stampMillis = nowMillis();
                LOWER.forEach(key -> write(only(ROWS), key, "replaced", stampMillis));
                LOWER.forEach(key -> write(partitionOf(ROWS, key), key, null, stampMillis));
            });

            assertThat(lookUpEachRow()).containsOnly("none");
        }

        @Test
        void alsoIfItsTimestampsGoBackWithinTheStop() {
            startAndGrow();

            whileAway(cluster.machines(), () -> {
                LOWER.forEach(key -> writeAs(7, only(ROWS), key, "replaced", nowMillis()));
                LOWER.forEach(key -> writeAs(7, partitionOf(ROWS, key), key, "last", nowMillis() - 1_000));
            });

            assertThat(lookUpEachRow()).containsOnly("last");
        }

        @Test
        void ordersTwoProducersWithIdsByTheirTimestampsInAFullStop() {
            startAndGrow();

            whileAway(cluster.machines(), () -> {
                LOWER.forEach(key -> writeAs(8, partitionOf(ROWS, key), key, "replaced", nowMillis()));
                pass(1);
                LOWER.forEach(key -> writeAs(7, only(ROWS), key, "last", nowMillis()));
            });

            assertThat(lookUpEachRow()).containsOnly("last");
        }

        /** Its log is that of two sound writers, which need the other row. */
        @Test
        void keepsTheOrderOfAWriterWithNoIdWhoseTimestampsGoBack() {
            startAndGrow();
            whileAway(cluster.machines(), () -> {
                LOWER.forEach(key -> write(only(ROWS), key, "replaced", nowMillis()));
                LOWER.forEach(key -> write(partitionOf(ROWS, key), key, "last", nowMillis() - 1_000));
            });
            List<String> rows = lookUpEachRow();

            KnownBug.expectFailure("FJ1", "replaced", () -> assertThat(rows).containsOnly("last"));
        }

        @Test
        void ordersTwoWritersByTheirTimestampsInAFullStop() {
            startAndGrow();
            whileAway(cluster.machines(), this::changeByEachWriter);

            assertThat(lookUpEachRow()).containsOnly("last");
        }

        private void writeAs(long producerId, SimPartition partition, String key, String row, long stampMillis) {
            partition.produceAs(
                    producerId, List.of(new Entry(TEXT.encode(key), TEXT.encode(row), List.of())), stampMillis, 0);
        }

        private void startAndGrow() {
            startJoining();
            writeEach(ROWS, LOWER, "first");
            order(new Remedy.FollowInput(ROWS, List.of(2)));
            cluster.kafka().grow(ROWS, 2);
            pass(30);
        }

        private void changeByEachWriter() {
            writeEach(ROWS, LOWER, "replaced");
            LOWER.forEach(key -> write(only(ROWS), key, "last", nowMillis()));
            pass(3);
        }
    }

    @Nested
    class ABacklogWithAChangeThatKafkaHeldUp extends Rows {
        ABacklogWithAChangeThatKafkaHeldUp() {
            super(joining(Spellings.ANY_CASE), 4);
        }

        @Test
        void givesAnEventTheLastChangeBeforeIt() {
            assertThat(rowsAroundAHeldChange(LOWER)).containsOnly("third");
        }

        @Test
        void alsoIfTheHeldChangeHasAnotherSpelling() {
            List<String> rows = rowsAroundAHeldChange(UPPER);

            assertThat(rows).containsOnly("third");
        }

        /** For about half of the rows, the held changes reach the join before those that Kafka had shown earlier. */
        @Test
        void alsoIfSeveralAreHeldWhileSeveralOthersArrive() {
            startJoining();
            writeEach(ROWS, LOWER, "first");
            whileTheWorkersAreAway(() -> {
                List<Long> sentMillis = new ArrayList<>();
                for (String version : List.of("a", "b", "c")) {
                    sentMillis.add(nowMillis());
                    pass(1);
                    writeEach(ROWS, LOWER, version);
                    writeEach(INPUT, LOWER, "use");
                }
                sentMillis.forEach(millis -> UPPER.forEach(key -> write(partitionOf(ROWS, key), key, "held", millis)));
                pass(3);
                writeEach(INPUT, LOWER, "use");
            });

            assertThat(healthyResults(4 * LOWER.size()).stream()
                            .collect(Collectors.groupingBy(row -> row, Collectors.counting())))
                    .containsOnlyKeys("a", "b", "c", "held")
                    .allSatisfy((_, uses) -> assertThat(uses).isEqualTo(LOWER.size()));
        }

        /** The second change is stamped before the third, and Kafka shows it only after the events. */
        private List<String> rowsAroundAHeldChange(List<String> itsSpelling) {
            startJoining();
            writeEach(ROWS, LOWER, "first");
            whileTheWorkersAreAway(() -> {
                long sentMillis = nowMillis();
                pass(1);
                writeEach(ROWS, LOWER, "third");
                writeEach(INPUT, LOWER, "use");
                itsSpelling.forEach(key -> write(partitionOf(ROWS, key), key, "second", sentMillis));
                pass(3);
                writeEach(ROWS, LOWER, "fourth");
            });
            return healthyResults(LOWER.size());
        }
    }

    private abstract static class Rows extends StagedResults {
        Rows(Job job, int partitions) {
            super(job);
            cluster.kafka().grow(INPUT, partitions);
            cluster.kafka().grow(ROWS, partitions);
        }

        /** A job's first event ends the load of its table. */
        void startJoining() {
            startOneWorker();
            writeEach(INPUT, LOWER, "other");
        }

        /** Whatever is sent next is clearly later. */
        void writeEach(String topic, List<String> keys, @Nullable String value) {
            keys.forEach(key -> write(topic, key, value));
            pass(3);
        }

        List<String> lookUpEachRow() {
            writeEach(INPUT, LOWER, "use");
            pass(10);
            return healthyResults(LOWER.size());
        }
    }

    private static List<String> halves(List<String> first, List<String> second) {
        return Stream.concat(first.stream().limit(10), second.stream().skip(10)).toList();
    }

    private static Job joining(Codec<String> keys) {
        Pipeline pipeline = new Pipeline();
        return joinUses(pipeline, keys, pipeline.table(Job.reading(ROWS, keys, TEXT)));
    }

    private static Job joiningARekeyedTable() {
        return joiningARekeyedTable(Partitioner.MURMUR2);
    }

    private static Job joiningARekeyedTable(Partitioner partitioner) {
        Pipeline pipeline = new Pipeline();
        return joinUses(
                pipeline,
                TEXT,
                pipeline.from(Job.reading(ROWS, TEXT, TEXT).partitionedBy(partitioner))
                        .keyBy(change -> word(change, 0), TEXT, TEXT)
                        .asTable());
    }

    private static Job joinUses(Pipeline pipeline, Codec<String> keys, Table<String, String> rows) {
        pipeline.from(Job.reading(INPUT, keys, TEXT))
                .byKey()
                .join("joined", rows, OrderOfRowChangesTest::seenBy)
                .filter(seen -> !seen.isEmpty())
                .to(RESULTS, _ -> "key");
        return pipeline.job();
    }

    private static Job joiningAsOf() {
        EventTime<String> byField = EventTime.<String>of(value -> number(value, 0), Duration.ofSeconds(1))
                .lateTo("late");
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Spellings.ANY_CASE, TEXT).eventTime(byField))
                .byKey()
                .joinAsOf(
                        "joined",
                        pipeline.table(
                                Job.reading(ROWS, Spellings.ANY_CASE, TEXT).eventTime(byField.lateTo("late-rows"))),
                        OrderOfRowChangesTest::seenBy)
                .filter(seen -> !seen.isEmpty())
                .to(RESULTS, _ -> "key");
        return pipeline.job();
    }

    /** The last word of the row, or nothing for an event that only keeps the job going. */
    private static String seenBy(String event, Optional<String> row) {
        return event.endsWith("use")
                ? row.map(value -> value.substring(value.lastIndexOf(' ') + 1)).orElse("none")
                : "";
    }

    private static Job joiningOneTopic() {
        Pipeline pipeline = new Pipeline();
        var all = pipeline.from(Job.reading(INPUT, Spellings.ANY_CASE, TEXT));
        all.filter(value -> value.startsWith("use"))
                .byKey()
                .join(
                        "joined",
                        all.filter(value -> value.startsWith("plan")).byKey().asTable(),
                        (use, plan) -> word(use, 1) + " " + word(plan.orElse("plan none"), 1))
                .to(RESULTS, _ -> "key");
        return pipeline.job();
    }
}
