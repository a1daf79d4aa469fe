package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.CopyingCodec;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A call begins while its key is hot, and ends so much later that the key's state has left a small cache. */
class EvictedUpsertTest extends StagedCounts {
    private static final CopyingCodec<Long> COPYING = new CopyingCodec<>() {
        @Override
        public byte[] encode(Long value) {
            return Codecs.LONG.encode(value);
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            return Codecs.LONG.decode(bytes, offset, length);
        }

        @Override
        public Long copy(Long value) {
            return value;
        }

        @Override
        public int maxBytes() {
            return 16;
        }
    };
    private static final Output<String, Long> LATEST = Output.upserts(COUNTS.topic(), Codecs.STRING, COPYING);
    private static final ValueSpec<String> NOTE = new ValueSpec<>("note", Codecs.STRING);
    private static final Service<Long, Long> SLOW = Service.of("slow", value -> value);
    private static final long ROUNDS = 30;

    EvictedUpsertTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .keeping(NOTE)
                .writing(LATEST)
                .process((key, event, context) -> {
                    String[] words = event.split(" ", 2);
                    switch (words[0]) {
                        case "write" -> context.state(NOTE).set("x");
                        case "ask" -> context.emit(LATEST, key, context.call(SLOW, Long.valueOf(words[1])));
                        case "emit" -> context.emit(LATEST, key, Long.valueOf(words[1]));
                        default -> {}
                    }
                }));
    }

    @Test
    void anUpsertNeverGoesBackWhenItsKeyLeavesTheCacheInMidCommit() {
        new SteadyServices(cluster).answerAfter(Duration.ofMillis(700));
        cluster.configureWorkers(smallCacheAndFrequentSnapshots());
        startOneWorker();

        for (int round = 1; round <= ROUNDS; round++) {
            String key = "k" + round;
            send(key, "write");
            send(key, "ask " + (2 * round - 1));
            IntStream.range(0, 4000).forEach(other -> send(key + "-" + other, "pass"));
            send(key, "emit " + 2 * round);
        }
        pass(60);

        assertThat(counts()).isSorted().endsWith(2 * ROUNDS);
    }

    private static Settings smallCacheAndFrequentSnapshots() {
        Settings usual = Settings.DEFAULTS;
        return new Settings(
                Duration.ofMillis(100),
                usual.commitBytes(),
                256 << 10,
                usual.snapshotJournalBytes(),
                Duration.ofMillis(200),
                usual.blockBytes(),
                usual.transferChunkBytes(),
                usual.transferBytesPerSecond(),
                usual.moveDeadline(),
                usual.failureTimeout(),
                usual.collectionInterval(),
                usual.callTimeout());
    }
}
