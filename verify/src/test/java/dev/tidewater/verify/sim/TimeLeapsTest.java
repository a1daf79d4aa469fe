package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job asks about a leap in event time if it can see that the records behind it go back, and only then. */
class TimeLeapsTest extends StagedTimes {
    private static final long DAY = 86_400_000;
    private static final String REJECTED = "reject";
    private static final Pattern ADVICE = Pattern.compile(
            "'tidewater (\\S+) --stage (\\S+) --topic (\\S+) --partition (\\d+) --offset (\\d+)([^']*)'");

    /** The key's length decides how many records a read has, so some of these leaps end one. */
    @ParameterizedTest
    @CsvSource({"0, 1", "10, 1", "1, 3000", "2, 3000", "3, 3000", "4, 3000", "5, 3000"})
    void aWrongTimeStopsABacklogAndMakesNothingLateOnceItIsSkipped(int before, int keyLength) {
        String key = keyLike("k".repeat(keyLength));
        readAsBacklog(() -> {
            sendDaysOld(key, 7, before);
            sendDaysOld(key, 0, 1);
            sendDaysOld(key, 7, 90);
        });
        assertThat(topics()).hasSize(before).doesNotContain("late");

        restartAround(() -> {});
        assertThat(topics()).hasSize(before);
        follow("skip-record", false);

        assertPublished(before + 90, 0, 1);
    }

    /** Both of the fast sender's times are ahead, so only the next record's timestamp shows it. */
    @Test
    void oneRecordIsEnoughIfItWasSentBeforeTheLeapsTime() {
        readAsBacklog(() -> {
            produce(0, keyLike("k"), now() - 600_000, now() - 600_000);
            produce(0, keyLike("k"), now(), now());
            produce(0, keyLike("k"), now() - 599_000, now() - 599_000);
        });

        follow("skip-record", false);

        assertPublished(2, 0, 1);
    }

    @Test
    void eachOfTwoLeapsInARowIsAskedAbout() {
        readAsBacklog(() -> sendRuns(7, 5, 2, 1, 0, 1, 7, 5));

        follow("skip-record", false);
        assertThat(topics()).hasSize(6);
        follow("skip-record", false);

        assertPublished(10, 0, 2);
    }

    @Test
    void aSoundGapBeforeAWrongTimeIsNot() {
        readAsBacklog(() -> sendRuns(7, 5, 5, 1, 0, 1, 5, 5));

        follow("skip-record", false);

        assertPublished(11, 0, 1);
    }

    @Test
    void norIsOneWithAFewStragglersAmongNewRecords() {
        readAsBacklog(() -> sendRuns(7, 5, 0, 1, 7, 3, 0, 20, 7, 2));

        assertPublished(26, 5, 0);
    }

    @Test
    void norOneWhoseFollowersWereLateAnyway() {
        readAsBacklog(() -> sendRuns(7, 300, 0, 1, 9, 20));

        assertPublished(301, 20, 0);
    }

    @Test
    void badAndRejectedRecordsHideNothingThatFollowsThem() {
        readAsBacklog(() -> {
            sendRuns(7, 5, 0, 1);
            Entry undecodable = new Entry(Codecs.STRING.encode(keyLike("k")), new byte[2_000], List.of());
            IntStream.range(0, 300)
                    .forEach(_ -> cluster.kafka().partitions("in").getFirst().produce(List.of(undecodable), now(), 0));
            sendDaysOld(keyLike(REJECTED), 0, 20);
            sendRuns(7, 5);
        });

        follow("skip-record", false);

        assertPublished(10, 0, 321);
    }

    @Test
    void aLeapThatIsRejectedIsNotAskedAboutAndHidesNoOther() {
        readAsBacklog(() -> {
            sendRuns(7, 5);
            sendDaysOld(keyLike(REJECTED), 0, 1);
            sendRuns(7, 5, 0, 1, 7, 5);
        });
        assertThat(topics()).hasSize(11);

        follow("skip-record", false);

        assertPublished(15, 0, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTimeIsBelievedOnceOrAlways(boolean always) {
        readAsBacklog(() -> sendRuns(7, 1, 5, 1, 7, 3));
        follow("believe-time", always);
        assertPublished(2, 3, 0);

        restartAround(() -> sendRuns(0, 1, 5, 3));
        if (!always) {
            assertThat(topics()).hasSize(5);
            follow("believe-time", false);
        }

        assertPublished(3, 6, 0);
    }

    @Test
    void anOrderThatWouldNotAnswerTheQuestionIsRefused() {
        readAsBacklog(() -> sendRuns(7, 1, 0, 1, 7, 3));
        Partition partition = new Partition("in", 0);

        assertThat(order(new Remedy.SkipRecord(CallSite.ofRecord("in", partition, 1), true, false)))
                .isEqualTo(RemedyAnswer.Kind.REFUSED);
        assertThat(order(new Remedy.BelieveTime(CallSite.ofRecord("in", partition, 2), false)))
                .isEqualTo(RemedyAnswer.Kind.REFUSED);
    }

    @Test
    void aJobThatKeepsUpDoesNotStopForAStragglerThatComesWithALeap() {
        start(TimeLeapsTest::job, 0);
        sendRuns(7, 1);
        runSeconds(2);

        sendRuns(0, 1, 7, 1);
        runSeconds(2);

        assertPublished(2, 1, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRangesOfAPartitionAgreeOnWhatIsLate(boolean oneHasGoneByTheLeap) {
        start(TimeLeapsTest::job, 0);
        int partition = spreadAPartition();
        List<String> keys = keysOf(partition);
        send(keys.getFirst(), now() - DAY);
        runSeconds(2);
        Runnable sendOld = () -> keys.forEach(key -> send(key, now() - DAY));

        if (oneHasGoneByTheLeap) {
            hostThatReadsNothing = hostsWith(partition).getFirst();
            runSeconds(5);
            send(keys.getFirst(), now());
            runSeconds(5);
            sendOld.run();
            hostThatReadsNothing = "";
            runSeconds(10);
            assertPublished(2, keys.size(), 0);
        } else {
            restartAround(() -> {
                send(keys.getFirst(), now());
                sendOld.run();
            });
            assertThat(topics()).hasSize(1);
            follow("skip-record", false);
            assertPublished(1 + keys.size(), 0, 1);
        }
    }

    @Test
    void aLeapIsNotSkippedWhileARangeThatMayHaveGoneByItHasNoOwner() {
        start(TimeLeapsTest::job, 0);
        int partition = spreadAPartition();
        List<String> keys = keysOf(partition);
        send(keys.getFirst(), now() - DAY);
        runSeconds(2);
        hostThatReadsNothing = hostsWith(partition).getFirst();
        runSeconds(5);
        send(keys.getFirst(), now());
        runSeconds(5);
        cluster.machines().stream()
                .filter(machine -> !machine.host().equals(hostThatReadsNothing))
                .forEach(Machine::losePower);
        keys.forEach(key -> send(key, now() - DAY));
        hostThatReadsNothing = "";
        runSeconds(5);
        cluster.controllers().forEach(cluster::boot);

        Remedy skip = new Remedy.SkipRecord(CallSite.ofRecord("in", new Partition("in", partition), 1), true, true);
        int advised = 0;
        for (int tenths = 0; tenths < 300; tenths++) {
            List<Result<JobStatus>> status = new ArrayList<>();
            operator.client().status(status::add);
            world.timeline().runFor(100 * Timeline.MILLIS);
            if (status.toString().contains("event time leaps")) {
                advised++;
                operator.client().remedy(skip, true, _ -> {});
            }
        }
        cluster.workers().forEach(cluster::boot);
        runSeconds(30);

        assertThat(advised).isPositive();
        assertPublished(2, keys.size(), 0);
    }

    @Test
    void afterAGrowthNoRangeAsksAboutALeapThatAnotherHasGoneBy() {
        start(TimeLeapsTest::job, 0);
        operator.client().command(new Command.Rescale(2), _ -> {});
        runSeconds(10);
        cluster.kafka().grow("in", 3);
        runSeconds(10);
        List<String> keys = IntStream.range(0, 120)
                .mapToObj(key -> "k" + key)
                .filter(key -> scenario.partitionOf(key, 3) == 2)
                .toList();
        produce(2, keys.getFirst(), now() - DAY, now());
        runSeconds(2);

        hostThatReadsNothing = hostsWith(1).getFirst();
        runSeconds(5);
        produce(2, keys.getFirst(), now(), now());
        runSeconds(5);
        keys.forEach(key -> produce(2, key, now() - DAY, now()));
        hostThatReadsNothing = "";
        runSeconds(10);

        assertThat(problems()).isEmpty();
        assertThat(topics()).hasSize(2 + keys.size()).doesNotContain("bad");
    }

    @Test
    void aSoundBacklogOfLargeLeapsIsNotReadManyTimes() {
        int records = 1_000;
        String key = keyLike("k".repeat(20_000));

        readAsBacklog(() -> IntStream.range(0, records).forEach(i -> send(key, now() - (records - i) * 300_000L)));

        assertPublished(records, 0, 0);
        assertThat(inputRecordsRead).isBetween(records, 4 * records);
    }

    private static Job job() {
        return source().eventTime(byField().lateTo("late")).process((key, _, context) -> {
            if (key.startsWith(REJECTED)) {
                throw new BadRecordException("it is not wanted");
            }
            context.emit(OUT, key, "");
        });
    }

    private void readAsBacklog(Runnable sends) {
        start(TimeLeapsTest::job, 0);
        restartAround(sends);
    }

    private void restartAround(Runnable sends) {
        List<Machine> all = cluster.machines();
        all.forEach(Machine::kill);
        sends.run();
        all.forEach(cluster::boot);
        runSeconds(30);
    }

    /** Each pair is an age in days and a number of records. */
    private void sendRuns(int... pairs) {
        for (int i = 0; i < pairs.length; i += 2) {
            sendDaysOld(keyLike("k"), pairs[i], pairs[i + 1]);
        }
    }

    private void sendDaysOld(String key, int days, int count) {
        IntStream.range(0, count).forEach(_ -> send(key, now() - days * DAY));
    }

    /** One of the first partition. */
    private String keyLike(String prefix) {
        return IntStream.range(0, 100)
                .mapToObj(i -> prefix + i)
                .filter(key -> scenario.partitionOf(key) == 0)
                .findFirst()
                .orElseThrow();
    }

    /** Gives the order that the status spells out. */
    private void follow(String command, boolean always) {
        MatchResult advice = ADVICE.matcher(String.join(" ", problems()))
                .results()
                .filter(found -> found.group(1).equals(command))
                .findFirst()
                .orElseThrow(() -> new AssertionError("nothing is asked, and the job has published " + topics()));
        CallSite site = CallSite.ofRecord(
                advice.group(2),
                new Partition(advice.group(3), Integer.parseInt(advice.group(4))),
                Long.parseLong(advice.group(5)));
        String flags = advice.group(6);
        Remedy remedy = command.equals("believe-time")
                ? new Remedy.BelieveTime(site, always)
                : new Remedy.SkipRecord(site, flags.contains("--dead-letter"), flags.contains("--force"));
        assertThat(order(remedy)).isEqualTo(RemedyAnswer.Kind.APPLIED);
    }

    private RemedyAnswer.Kind order(Remedy remedy) {
        List<Result<RemedyAnswer>> answers = new ArrayList<>();
        operator.client().remedy(remedy, true, answers::add);
        runSeconds(20);
        return ((Result.Ok<RemedyAnswer>) answers.getFirst()).value().kind();
    }

    private List<String> topics() {
        return published.stream()
                .map(line -> line.substring(0, line.indexOf(' ')))
                .toList();
    }

    private void assertPublished(int onTime, int late, int bad) {
        assertThat(List.of("out", "late", "bad"))
                .map(topic -> Collections.frequency(topics(), topic))
                .containsExactly(onTime, late, bad);
        assertThat(problems()).isEmpty();
    }
}
