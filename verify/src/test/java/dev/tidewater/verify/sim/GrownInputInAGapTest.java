package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedLookups.assertNone;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.flow.Flow;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.StagedLookups.Priced;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An input has grown to two partitions, and no node runs for 20 rounds. Nothing shows in which order the two got their records. */
class GrownInputInAGapTest {
    private static final int ROUNDS = 20;

    /** With so many in each round, the home partition's backlog is more than a range keeps in memory. */
    private static final int FILLERS = 20;

    private static final String PADDING = " " + "x".repeat(100_000);
    private static final String FILLER = "filler";

    private StagedLookups job;
    private long stoppedMillis;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timersHaveTheirPricesAfterALongBacklog(boolean isBehindAKeyBy) {
        startReminding(isBehindAKeyBy);

        stopFor(this::sendLongRounds);

        assertRemindersHaveTheirPrices();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "1", "01"})
    void alsoIfTheRecordsOfSomePartitionsNeedLoans(String partitions) {
        startReminding(false);
        job.cluster
                .kafka()
                .countAsLarge(
                        INPUT,
                        entry -> partitions.contains(
                                "" + job.scenario.partitionOf(TEXT.decode(entry.key(), 0, entry.key().length), 2)));

        stopFor(() -> job.rounds(ROUNDS, this::useBoth));

        assertRemindersHaveTheirPrices();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 20})
    void alsoIfTheWorkerDiesInTheBacklog(int results) {
        startReminding(false);
        int before = job.results().size();
        stoppedMillis = job.nowMillis();
        job.cluster.machines().forEach(Machine::kill);
        sendLongRounds();
        job.cluster.machines().forEach(job.cluster::boot);
        assertThat(job.world.timeline().runUntil(() -> job.results().size() >= before + results, 60 * Timeline.SECONDS))
                .isTrue();

        job.whileTheWorkersAreAway(() -> {});

        assertRemindersHaveTheirPrices();
    }

    /** At some of these moments a tick has the backlog's last events, and none follows it to show what the home partition then lacked. */
    @ParameterizedTest
    @ValueSource(ints = {30, 60, 90})
    void alsoIfABacklogEndsInTheLastTickBeforeTheGap(int lastMillis) {
        startReminding(false);
        job.cluster.workers().forEach(Machine::kill);
        job.rounds(1, () -> {
            useBoth();
            job.passMillis(lastMillis);
            job.cluster.controllers().forEach(Machine::kill);
        });

        stopFor(() -> job.rounds(ROUNDS - 1, this::useBoth));

        assertRemindersHaveTheirPrices();
    }

    /** Nobody knows when it grew, so the new partition holds the watermark back until its first record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ifItGrowsInTheMiddleOfTheGapTheEarlierTimersSeeThatMoment(boolean isBehindAKeyBy) {
        job = reminding(isBehindAKeyBy);
        job.setThePrice();
        job.startOneWorker();
        job.order(new Remedy.FollowInput(INPUT, List.of(2)));
        job.rounds(ROUNDS, this::useBoth);
        long[] grownMillis = new long[1];

        stopFor(() -> {
            job.rounds(ROUNDS / 2, this::useBoth);
            job.cluster.kafka().grow(INPUT, 2);
            grownMillis[0] = job.nowMillis();
            job.rounds(ROUNDS / 2, this::useBoth);
        });

        assertThat(job.mispriced(4 * ROUNDS - 2))
                .isNotEmpty()
                .allMatch(result -> result.dueMillis() < grownMillis[0] && result.priceMillis() == grownMillis[0]);
    }

    /** Its sender learns of the growth only at the gap's end, just as its clock is set back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMovedKeysEventsKeepTheirOrderWhateverTheirStamps(boolean isLong) {
        start(new StagedLookups(StagedLookups.pricing(pipeline ->
                withoutFillers(StagedLookups.events(pipeline)).byKey().reduce("last", (_, event) -> event))));
        String moved = job.keyIn(1, 2);

        stopFor(() -> {
            job.rounds(ROUNDS, isLong ? this::fill : () -> job.use(job.keyIn(0, 2)));
            job.write(job.cluster.kafka().partitions(INPUT).getFirst(), moved, "1", job.nowMillis());
            job.write(job.partitionOf(INPUT, moved), moved, "2", job.nowMillis() - 15_000);
        });

        assertThat(job.problems()).isEmpty();
        assertThat(job.results().stream().map(result -> StagedResults.number(result, 0)))
                .containsSubsequence(1L, 2L);
    }

    private void startReminding(boolean isBehindAKeyBy) {
        start(reminding(isBehindAKeyBy));
    }

    private static StagedLookups reminding(boolean isBehindAKeyBy) {
        return new StagedLookups(StagedLookups.pricing(pipeline -> {
            Flow<String, String> events = withoutFillers(StagedLookups.timedEvents(pipeline));
            return (isBehindAKeyBy ? events.keyBy(event -> StagedResults.word(event, 1), TEXT, TEXT) : events.byKey())
                    .process("reminder", new GapsInTheTicksTest.Reminding());
        }));
    }

    private static Flow<String, String> withoutFillers(Flow<String, String> events) {
        return events.filter(event -> !event.contains(FILLER));
    }

    private void start(StagedLookups staged) {
        job = staged;
        job.setThePrice();
        job.startOneWorker();
        job.order(new Remedy.FollowInput(INPUT, List.of(2)));
        job.cluster.kafka().grow(INPUT, 2);
        job.rounds(ROUNDS, this::useBoth);
    }

    private void stopFor(Runnable sends) {
        stoppedMillis = job.nowMillis();
        job.whileAway(job.cluster.machines(), sends);
    }

    private void sendLongRounds() {
        job.rounds(ROUNDS, () -> {
            useBoth();
            fill();
        });
    }

    private void useBoth() {
        List.of(job.keyIn(0, 2), job.keyIn(1, 2)).forEach(key -> job.write(INPUT, key, job.nowMillis() + " " + key));
    }

    private void fill() {
        IntStream.range(0, FILLERS)
                .forEach(_ -> job.write(INPUT, job.keyIn(0, 2), job.nowMillis() + " " + FILLER + PADDING));
    }

    /** No round follows the last before the stop at once, so its reminders are fired late. */
    private void assertRemindersHaveTheirPrices() {
        List<Priced> wrong = job.mispriced(4 * ROUNDS - 2).stream()
                .filter(result -> result.dueMillis() > stoppedMillis + 1_000)
                .toList();

        assertNone(wrong);
    }
}
