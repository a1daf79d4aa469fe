package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two partitions meet under one key before a lookup, and the second is blocked at an event that was sent while the price was 1. */
class BroadcastWaitsTest {
    private static final String WAITING = "holds records until every sender has come as far";

    private final AtomicBoolean isMended = new AtomicBoolean();
    private final Staged job = new Staged(isMended);

    private static final class Staged extends StagedPrices {
        Staged(AtomicBoolean isMended) {
            Pipeline pipeline = new Pipeline();
            pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                    .filter(value -> {
                        if (value.equals("poison") && !isMended.get()) {
                            throw new IllegalStateException("not yet");
                        }
                        return true;
                    })
                    .keyBy(_ -> "all", Codecs.STRING, Codecs.STRING)
                    .<String>process("passed", (_, value, _, out) -> out.accept(value))
                    .join(PRICES, _ -> "key", (_, row) -> priceOf(row))
                    .to(COUNTS);
            super(pipeline.job());
        }
    }

    @BeforeEach
    void blockTheSecondPartition() {
        job.cluster.kafka().grow(StagedCounts.INPUT, 2);
        job.startOneWorker();
        sendThrough(0, "sound");
        sendThrough(1, "poison");
    }

    @Test
    void aBlockedSenderDelaysNothingWhileTheTableIsQuiet() {
        sendThrough(0, "sound");

        assertThat(job.counts()).containsExactly(1L, 1L);
        job.pass(30);
        assertThat(job.problems()).noneMatch(problem -> problem.contains(WAITING));
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "FAILOVER", "RESTART"})
    void afterAChangeRecordsWaitForItAndStatusNamesIt(StagedPrices.Outage outage) {
        changeThePriceAndSend();
        job.during(outage, () -> {});

        assertThat(job.counts()).containsExactly(1L);
        assertThat(job.problems()).anyMatch(problem -> problem.contains(WAITING) && problem.contains("partition 1"));
        mend();
        assertThat(job.counts()).containsExactly(1L, 1L, 2L);
        assertThat(job.problems()).isEmpty();
    }

    @Test
    void soDoesOneThatArrivesWhileTheTableIsOffline() {
        job.price("key", "2");
        Runnable mendTable = job.cluster.kafka().takeOffline(StagedPrices.ROWS);
        sendThrough(0, "sound");
        mendTable.run();
        job.pass(10);

        mend();
        assertThat(job.counts()).containsExactly(1L, 1L, 2L);
    }

    @Test
    void anAnswerLetsThemGoOnUntilItIsWithdrawn() {
        changeThePriceAndSend();

        job.order(new Remedy.OrderJoin("passed", JoinOrder.ARRIVAL));
        assertThat(job.counts()).containsExactly(1L, 2L);

        job.order(new Remedy.WithdrawJoinOrder("passed"));
        job.price("key", "3");
        sendThrough(0, "sound");
        job.pass(30);
        assertThat(job.counts()).containsExactly(1L, 2L);

        mend();
        assertThat(job.counts()).as("the key does not go back").containsExactly(1L, 2L, 2L, 3L);
    }

    private void changeThePriceAndSend() {
        job.price("key", "2");
        sendThrough(0, "sound");
    }

    private void mend() {
        isMended.set(true);
        job.pass(90);
    }

    private void sendThrough(int partition, String value) {
        job.send(
                IntStream.range(0, 99)
                        .mapToObj(i -> "k" + i)
                        .filter(key -> job.scenario.partitionOf(key, 2) == partition)
                        .findFirst()
                        .orElseThrow(),
                value);
        job.pass(2);
    }
}
