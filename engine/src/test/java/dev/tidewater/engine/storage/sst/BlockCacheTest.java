package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidewater.engine.storage.sst.BlockCache.Place;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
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
    void aFailedLoadIsTriedAgainByTheNextCaller() throws IOException {
        assertThatIOException()
                .isThrownBy(() -> cache.get(PLACE, () -> {
                    throw new IOException("the store is away");
                }));
        assertThat(cache.get(PLACE, () -> "block")).isEqualTo("block");
    }
}
