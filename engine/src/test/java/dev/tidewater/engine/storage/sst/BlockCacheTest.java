package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidewater.engine.storage.sst.BlockCache.Place;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BlockCacheTest {
    private static final Place<String> PLACE = new Place<>("run", 0, String.class);

    private final BlockCache cache = new BlockCache(0);

    @Test
    @Timeout(60)
    void missesAtTheSameTimeShareOneLoad() throws Exception {
        AtomicInteger loads = new AtomicInteger();
        CompletableFuture<String> arrival = new CompletableFuture<>();
        List<FutureTask<String>> reads = Stream.generate(() -> new FutureTask<>(() -> cache.get(PLACE, () -> {
                    loads.incrementAndGet();
                    return arrival.join();
                })))
                .limit(4)
                .toList();
        for (FutureTask<String> read : reads) {
            Thread thread = Thread.ofPlatform().daemon().start(read);
            while (Stream.of(thread.getStackTrace())
                    .noneMatch(frame -> frame.getMethodName().equals("outcome"))) {
                Thread.yield();
            }
        }
        arrival.complete("block");
        for (FutureTask<String> read : reads) {
            assertThat(read.get()).isEqualTo("block");
        }
        assertThat(loads).hasValue(1);
    }

    @Test
    void spareMemoryIsTakenOnlyForEntriesThatAreUsedAgain() {
        BlockCache borrowing = new BlockCache(100_000, () -> 100_000);
        IntStream.range(0, 100).forEach(at -> borrowing.put(new Place<>("once", at, String.class), "", 9_800));
        assertThat(borrowing.freeBytes()).isZero();

        assertThat(missesAmong(15, borrowing)).isLessThan(30);
        assertThat(missesAmong(40, borrowing)).isGreaterThan(400);
        assertThat(borrowing.freeBytes()).isGreaterThanOrEqualTo(-100_000);
    }

    private static int missesAmong(int blocks, BlockCache cache) {
        int misses = 0;
        for (int block : new Random(1).ints(1000, 0, blocks).toArray()) {
            Place<String> place = new Place<>("run", block, String.class);
            if (cache.peek(place).isEmpty()) {
                cache.put(place, "", 9_800);
                misses++;
            }
        }
        return misses;
    }

    @Test
    void aFailedLoadIsTriedAgainByTheNextCaller() throws IOException {
        assertThatIOException()
                .isThrownBy(() -> cache.get(PLACE, () -> {
                    throw new IOException("the store is away");
                }));
        assertThat(cache.get(PLACE, () -> "block")).isEqualTo("block");
    }
}
