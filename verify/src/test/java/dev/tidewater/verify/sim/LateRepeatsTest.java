package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windowed;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A first stage goes back to its snapshot, and sends records again to windows that have closed. */
class LateRepeatsTest extends StagedCounts {
    private final List<Long> journalEnds = new ArrayList<>();

    LateRepeatsTest() {
        super(windowed());
    }

    @Test
    void oneOrderPassesThemAllAndNoClosedWindowChanges() {
        goBack();
        assertThat(problems()).anyMatch(problem -> problem.contains("--all-late"));
        List<Long> before = counts();

        RemedyAnswer answer = order(new Remedy.SkipRecord(blockedSites().getFirst(), false, false, true));

        assertThat(answer.kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        restart(cluster.machines());
        pass(30);
        assertThat(problems()).isEmpty();
        count(10);
        pass(30);
        assertThat(counts()).startsWith(before.toArray(Long[]::new));
        assertThat(sumOf(counts())).isEqualTo(sumOf(before) + 10);
    }

    @Test
    void aPlainSkipPassesOnlyOne() {
        goBack();
        List<CallSite> before = blockedSites();

        order(new Remedy.SkipRecord(before.getFirst(), false, false));

        assertThat(blockedSites()).isNotEmpty().isNotEqualTo(before);
    }

    @Test
    void theSameOrderPassesWhatAnAcceptedLossOfCommitsRepeats() {
        countTenAndCloseTheirWindows();
        cluster.workers().forEach(Machine::kill);
        List<SimPartition> journals = cluster.kafka().partitions(Cluster.TOPICS.journal());
        for (int i = 0; i < journals.size(); i++) {
            journals.get(i).electUncleanly((int) (journals.get(i).extent().end() - journalEnds.get(i)), (_, _) -> {});
        }
        cluster.workers().forEach(cluster::boot);
        pass(120);
        assertThat(order(new Remedy.AcceptLoss()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(60);
        assertThat(blockedSites())
                .as("blocks, with the counts %s and the problems %s", counts(), problems())
                .isNotEmpty();

        order(new Remedy.SkipRecord(blockedSites().getFirst(), false, false, true));

        long before = sumOf(counts());
        count(10);
        pass(30);
        assertThat(blockedSites()).isEmpty();
        assertThat(sumOf(counts())).isEqualTo(before + 10);
    }

    private static long sumOf(List<Long> counts) {
        return counts.stream().mapToLong(Long::longValue).sum();
    }

    private List<CallSite> blockedSites() {
        return operator.status().orElseThrow().workers().stream()
                .flatMap(worker -> worker.ranges().stream())
                .flatMap(status -> status.blockedOn().stream())
                .toList();
    }

    private void countTenAndCloseTheirWindows() {
        startOneWorker();
        pass(60);
        count(4);
        cluster.kafka()
                .partitions(Cluster.TOPICS.journal())
                .forEach(journal -> journalEnds.add(journal.extent().end()));
        count(6);
        pass(15);
        assertThat(sumOf(counts())).isEqualTo(10);
    }

    private void goBack() {
        countTenAndCloseTheirWindows();
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.workers().forEach(Machine::kill);
        pass(20);
        assertThat(order(new Remedy.ReplaceJournal(true)).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        cluster.workers().forEach(cluster::boot);
        pass(30);
    }

    private static Job windowed() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.<String>ofRecords(Duration.ZERO)
                                .idleAfter(Duration.ofSeconds(10))
                                .lateTo("late")))
                .byKey()
                .aggregate("number", Aggregate.count())
                .keyBy(_ -> "all", Codecs.STRING, Codecs.LONG)
                .window(Windows.tumbling(Duration.ofSeconds(2)))
                .aggregate("window", Aggregate.count())
                .map(Windowed::value)
                .to(COUNTS);
        return pipeline.job();
    }
}
