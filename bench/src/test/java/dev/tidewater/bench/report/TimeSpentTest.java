package dev.tidewater.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.bench.check.Answers;
import dev.tidewater.bench.check.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeSpentTest {
    /** It begins at 00:01:00 on the first day of 1970. */
    private static final Stretch GROW =
            new Stretch("grow", Stretch.Kind.RESCALE, 60, 100, 0, 0, Map.of(), Map.of(), new Cost(2, 1, 0, 0, 0, 0));

    @Test
    void aPhaseSaysWhenHalfMostAndTheLastHadFinishedAndWhoWasLast() {
        assertThat(table())
                .containsPattern("order seen +10 +0.05 +0.05 +0.05 ")
                .containsPattern("ranges released +1 +0.20 +0.20 +0.20 +old\n")
                .containsPattern("shares carried +10 +0.25 ")
                .containsPattern("working set come +10 +2.00 ")
                .containsPattern("last byte landed +10 +15.00 +19.00 +20.00 +new10 new9 new8\n");
    }

    @Test
    void theEnginesSecondIsSplitForOldAndNewOwnersApart() {
        assertThat(table())
                .containsPattern("new owners, first 5 s +400 +100 +50 +450 ")
                .containsPattern("old owners, first 5 s +700 +100 +50 +150 ")
                .containsPattern("old in second 1, p99 0 +700 ");
    }

    private static String table() {
        List<WorkerSamples> workers = new ArrayList<>();
        workers.add(worker(
                "old",
                700,
                "1970-01-01 00:00:30.000Z INFO  EpochLog: p0 e1 has landed after 3.2 s, and holds 45.8 MiB",
                "1970-01-01 00:01:00.200Z INFO  EpochLog: p0 e1 is released at offset 5 to e2 at m8:7100"));
        IntStream.rangeClosed(1, 10).forEach(number -> workers.add(newOwner(number)));
        Recording.Second second = new Recording.Second(61, 0, 0, Timeline.newHistogram(), Map.of());
        Answers answers = new Answers(0, 0, 0, 0, 0, 0, List.of());
        Recording recording = new Recording("test", List.of(GROW), List.of(second), answers, List.of());
        return String.join("\n", TimeSpent.lines(workers, recording));
    }

    private static WorkerSamples newOwner(int number) {
        return worker(
                "new" + number,
                400,
                "1970-01-01 00:01:00.250Z INFO  EpochLog: p0 e2 begins at offset 5, having waited 200 ms for e1;"
                        + " 50.5 MiB will follow from m9:7100",
                "1970-01-01 00:01:" + (10 + number)
                        + ".000Z INFO  EpochLog: p0 e2 has landed after 9 s, and holds 1 GiB");
    }

    private static WorkerSamples worker(String id, int engineMillis, String... log) {
        List<String> threads = List.of(
                "second,engine,engine_queued,paused,events,fetches",
                "61," + engineMillis + ",100,50,1000,900",
                "62," + engineMillis + ",100,50,1000,11",
                "63," + engineMillis + ",100,50,1000,10");
        Samples machine = Samples.parse(List.of("# " + id + " worker 2 0", "second,busy"));
        return new WorkerSamples(id, machine, Series.parse(threads, 0), WorkerSamples.parseSteps(List.of(log)));
    }
}
