package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.adapters.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IoLoanTest {
    private static final String LOOP = "borrower";
    private static final String OWNER = "kafka-io";

    private final CompletableFuture<Throwable> crash = new CompletableFuture<>();
    private final EventLoop loop = new EventLoop(LOOP, crash::complete);
    private final Timers timers = new Timers();
    private final Connections connections = new Connections(new AdminClientConfig(Map.of()), timers);
    private final AtomicLong unsentBytes = new AtomicLong();
    private final CompletableFuture<String> sender = new CompletableFuture<>();
    private final Set<String> dispatchers = ConcurrentHashMap.newKeySet();
    private final IoThread io = new IoThread(loop, timers, connections, unsentBytes::get, this::dispatch);

    @BeforeEach
    void lend() throws InterruptedException {
        io.start();
        awaitWorkOn(LOOP);
    }

    @AfterEach
    void close() {
        io.close();
        loop.close();
        assertThat(crash).isNotDone();
    }

    @Test
    void callsKeepTheirOrderWhileAStuckLoopLosesTheWorkAndGetsItAgain() throws InterruptedException {
        CompletableFuture<Boolean> stuck = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        List<Integer> seen = new ArrayList<>();
        IntStream.range(0, 1000).forEach(number -> io.submit(() -> seen.add(number)));
        loop.execute(() -> {
            IntStream.range(1000, 2000).forEach(number -> io.submit(() -> seen.add(number)));
            io.submit(() -> stuck.complete(true));
            released.join();
        });

        stuck.join();
        released.complete(true);
        awaitWorkOn(LOOP);

        assertThat(seen).isEqualTo(IntStream.range(0, 2000).boxed().toList());
    }

    @Test
    void aLoopThatNeverSleepsGivesTheWorkBack() throws InterruptedException {
        loop.execute(this::spin);

        awaitWorkOn(OWNER);

        assertThat(whoWorks()).isEqualTo(OWNER);
    }

    @Test
    void aLargeWriteIsNotCompressedOnTheLoop() {
        io.submit(() -> unsentBytes.set(1 << 20));

        assertThat(sender.join()).isEqualTo(OWNER);
    }

    @Test
    void aBrokerIsDialledOnlyOnceTheWorkHasGoneBack() throws IOException {
        try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Endpoint address = new Endpoint(broker.getInetAddress().getHostAddress(), broker.getLocalPort());
            io.submit(() -> {
                dispatchers.clear();
                connections.warm(address, Lane.APPEND);
            });

            try (Socket _ = broker.accept()) {
                assertThat(dispatchers).contains(OWNER);
            }
        }
    }

    @Test
    void theLoopsTimersFireWhileItSleepsInTheSelectorAndAfterThatIsClosed() {
        assertThat(timeOfTimer(Duration.ofMillis(3))).isGreaterThanOrEqualTo(Duration.ofMillis(3));
        io.close();
        assertThat(timeOfTimer(Duration.ofMillis(3))).isGreaterThanOrEqualTo(Duration.ofMillis(3));
    }

    private Duration timeOfTimer(Duration delay) {
        long startNanos = loop.nanos();
        CompletableFuture<Long> fired = new CompletableFuture<>();
        loop.schedule(delay, () -> fired.complete(loop.nanos()));
        return Duration.ofNanos(fired.join() - startNanos);
    }

    private void dispatch() {
        dispatchers.add(Thread.currentThread().getName());
        if (unsentBytes.getAndSet(0) > 0) {
            sender.complete(Thread.currentThread().getName());
        }
    }

    private void spin() {
        loop.schedule(0, this::spin);
    }

    private void awaitWorkOn(String thread) throws InterruptedException {
        while (!whoWorks().equals(thread)) {
            Thread.sleep(10);
        }
    }

    private String whoWorks() {
        CompletableFuture<String> name = new CompletableFuture<>();
        io.submit(() -> name.complete(Thread.currentThread().getName()));
        return name.join();
    }
}
