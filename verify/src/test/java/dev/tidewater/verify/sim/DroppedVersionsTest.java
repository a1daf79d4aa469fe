package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table changes several times as much during a backlog as a worker keeps in memory. Kafka has those rows, so each event must get its own. */
class DroppedVersionsTest {
    private static final int ROUNDS = 25;
    private static final String LARGE_ROW = "a".repeat(500_000);

    private StagedLookups job;

    @ParameterizedTest
    @CsvSource({"4, false, 1", "4, true, 1", "3, false, 3", "3, true, 3", "2, true, 1"})
    void aBacklogHasTheRowsOfItsTime(int level, boolean isGap, int tablePartitions) {
        start(StagedLookups.pricingEvents(), level, tablePartitions);

        job.whileAway(isGap ? job.cluster.machines() : job.cluster.workers(), this::sendABacklog);

        assertAllAreRight();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoBehindAKeyBy(boolean isGap) {
        start(
                StagedLookups.pricing(pipeline -> StagedLookups.events(pipeline)
                        .keyBy(_ -> "all", StagedLookups.TEXT, StagedLookups.TEXT)
                        .reduce("last", (_, event) -> event)),
                4,
                1);

        job.whileAway(isGap ? job.cluster.machines() : job.cluster.workers(), this::sendABacklog);

        assertAllAreRight();
    }

    @Test
    void soDoItsWindows() {
        start(StagedLookups.pricingWindows(), 4, 1);
        long backlogMillis = job.nowMillis() + 2_000;

        job.whileTheWorkersAreAway(this::sendABacklog);

        List<StagedLookups.Priced> windows = job.priced(job.results().size()).stream()
                .filter(window -> window.dueMillis() > backlogMillis)
                .toList();
        assertThat(windows)
                .hasSizeGreaterThanOrEqualTo(ROUNDS - 1)
                .noneMatch(window -> window.isLater() || window.hasMissedAChange());
    }

    @Test
    void andCallsThatListTheTable() {
        Job listing = Job.reading(StagedLookups.INPUT, StagedLookups.TEXT, StagedLookups.TEXT)
                .readingBroadcast(StagedLookups.PRICES)
                .writing(StagedLookups.RESULTS)
                .process((key, sent, context) -> {
                    String price = context.rows(StagedLookups.PRICES)
                            .entries()
                            .getLast()
                            .getValue();
                    context.emit(StagedLookups.RESULTS, key, sent + " " + price);
                });
        start(listing, 4, 3);

        job.whileTheWorkersAreAway(this::sendABacklog);

        assertAllAreRight();
    }

    @Test
    void alsoAfterAnOperatorHasChosenTimestamps() {
        start(StagedLookups.pricingEvents(), 4, 1);
        job.order(new Remedy.OrderJoin(StagedLookups.INPUT, JoinOrder.STAMPS));

        job.whileTheWorkersAreAway(this::sendABacklog);

        assertAllAreRight();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatWasCompactedBeforeItIsNoQuestion(boolean isGap) {
        start(StagedLookups.pricingEvents(), 4, 1);
        job.only(StagedLookups.ROWS).compactByKey();
        job.pass(10);

        job.whileAway(isGap ? job.cluster.machines() : job.cluster.workers(), this::sendABacklog);

        assertAllAreRight();
    }

    /** The change that took the price away lies far beyond what the second copy has to read. */
    @Test
    void aRowThatKafkaHasCompactedIsNotTakenToHaveBeenMissing() {
        start(StagedLookups.pricingEvents(), 4, 1);

        job.whileTheWorkersAreAway(() -> {
            job.use("key");
            job.pass(1);
            IntStream.range(0, 160).forEach(row -> job.write(StagedLookups.ROWS, row + LARGE_ROW, null));
            job.pass(1);
            job.setThePrice();
            job.only(StagedLookups.ROWS).compactByKey();
        });

        assertThat(job.results()).hasSize(3);
        assertThat(job.problems().toString()).contains("Kafka has compacted it");
    }

    @Test
    @SuppressWarnings("unchecked")
    void aRangeThatItHasPassedIsServedAfterTheOthers() {
        start(StagedLookups.pricingEvents(), 4, 1);
        job.cluster.workers().forEach(Machine::kill);
        sendABacklog();
        job.cluster.tap((_, ports) -> LogTap.through(ports, (_, method, arguments) -> {
            if (method.getName().equals("readOn")
                    && arguments[0] instanceof Partition partition
                    && partition.topic().equals(StagedLookups.INPUT)
                    && partition.index() == 1) {
                Consumer<Result<Records>> then = (Consumer<Result<Records>>) arguments[4];
                arguments[4] = (Consumer<Result<Records>>) answer -> ports.loop()
                        .schedule(job.results().size() < 3 + ROUNDS ? 20 * SECONDS : 0, () -> then.accept(answer));
            }
            return method.invoke(ports.log(), arguments);
        }));

        job.cluster.workers().forEach(job.cluster::boot);
        job.pass(60);

        assertAllAreRight();
    }

    private void start(Job code, int level, int tablePartitions) {
        job = new StagedLookups(code);
        job.cluster.pinFeatureLevel(level);
        job.cluster.kafka().grow(StagedLookups.INPUT, 2);
        job.cluster.kafka().grow(StagedLookups.ROWS, tablePartitions);
        job.start();
    }

    private void sendABacklog() {
        job.rounds(ROUNDS, () -> {
            List.of(job.keyIn(0, 2), job.keyIn(1, 2)).forEach(job::use);
            changeLargeRows();
        });
    }

    private void changeLargeRows() {
        IntStream.range(0, 8).forEach(row -> job.write(StagedLookups.ROWS, "large" + row, LARGE_ROW));
    }

    private void assertAllAreRight() {
        StagedLookups.assertNone(job.mispriced(3 + 2 * ROUNDS));
    }
}
