package dev.tidewater.adapters.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.tidewater.engine.port.Coroutine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;

@Timeout(60)
class EventLoopTest {
    private final CompletableFuture<Throwable> crash = new CompletableFuture<>();
    private final List<String> ran = new CopyOnWriteArrayList<>();

    @AutoClose
    private final EventLoop loop = new EventLoop("test-loop", crash::complete);

    @Test
    void runsWaitingMailThenTimersByDueTimeThenByOrderScheduled() {
        loop.execute(() -> {
            loop.execute(() -> ran.add("mail"));
            loop.schedule(Long.MAX_VALUE, () -> ran.add("never"));
            loop.schedule(0, () -> ran.add("first"));
            loop.schedule(-5_000_000, () -> ran.add("second"));
            loop.schedule(Duration.ofMillis(300), () -> ran.add("last"));
            loop.schedule(Duration.ofMillis(1), () -> ran.add("third"));
        });
        await().until(() -> ran.contains("last"));
        assertThat(ran).containsExactly("mail", "first", "second", "third", "last");
    }

    /** Samples would miss it, and the next call that wanted the monitor would hang the loop. */
    @Test
    void noCoroutineIsSuspendedWithAMonitorHoweverManyOthersAre() {
        for (int i = 0; i <= 5000; i++) {
            assertThat(suspends(i == 5000)).isEqualTo(i < 5000);
        }
    }

    /** Apart from the test, whose own class has a monitor and so is always looked at. */
    private static final class WithoutLocks {
        static boolean suspends(EventLoop loop, boolean withinAMap) {
            List<Coroutine> self = new ArrayList<>();
            AtomicBoolean ended = new AtomicBoolean();
            self.add(loop.coroutine(() -> {
                if (withinAMap) {
                    new ConcurrentHashMap<String, Boolean>()
                            .computeIfAbsent("key", _ -> self.getFirst().suspend());
                } else {
                    self.getFirst().suspend();
                }
                ended.set(true);
            }));
            self.getFirst().run();
            if (ended.get()) {
                return false;
            }
            self.getFirst().run();
            return true;
        }
    }

    @Test
    void norWithAMonitorThatALibraryHoldsForCodeThatHasNone() {
        assertThat(new LockingClasses().get(WithoutLocks.class)).isFalse();
        assertThat(new LockingClasses().get(StringBuffer.class)).isTrue();
        for (int i = 1; i <= 20_000; i++) {
            assertThat(WithoutLocks.suspends(loop, i % 5000 == 0)).isEqualTo(i % 5000 != 0);
        }
    }

    private boolean suspends(boolean withMonitor) {
        List<Coroutine> self = new ArrayList<>();
        AtomicBoolean ended = new AtomicBoolean();
        self.add(loop.coroutine(() -> {
            if (withMonitor) {
                synchronized (ran) {
                    self.getFirst().suspend();
                }
            } else {
                self.getFirst().suspend();
            }
            ended.set(true);
        }));
        self.getFirst().run();
        if (ended.get()) {
            return false;
        }
        self.getFirst().run();
        return true;
    }

    @Test
    void aCoroutineKnowsItsThread() {
        Coroutine coroutine = loop.coroutine(() -> {});

        assertThat(coroutine.isItsThread()).isTrue();
        assertThat(CompletableFuture.supplyAsync(coroutine::isItsThread, loop).join())
                .isFalse();
    }

    @Test
    void countsAsIdleOnlyTheTimeInWhichItHadNothingToDo() throws Exception {
        CompletableFuture<Long> idleWhileBusy = new CompletableFuture<>();
        loop.execute(() -> {
            long before = loop.idleNanos();
            LockSupport.parkNanos(20_000_000);
            loop.schedule(0, () -> idleWhileBusy.complete(loop.idleNanos() - before));
        });
        assertThat(idleWhileBusy.get()).isZero();

        long before = loop.idleNanos();
        await().until(() -> {
            loop.execute(() -> {});
            return loop.idleNanos() - before > 50_000_000;
        });
    }

    @Test
    void neverRunsATimerEarly() throws Exception {
        CompletableFuture<Long> ranAt = new CompletableFuture<>();
        long start = loop.nanos();
        loop.schedule(Duration.ofMillis(20), () -> ranAt.complete(loop.nanos()));
        assertThat(ranAt.get() - start).isGreaterThanOrEqualTo(20_000_000);
    }

    @Test
    void endlessMailAndEndlessTimersBothGetTurns() throws Exception {
        CountDownLatch mail = new CountDownLatch(10_000);
        CountDownLatch timers = new CountDownLatch(10_000);
        repeat(loop::execute, mail);
        repeat(action -> loop.schedule(0, action), timers);
        mail.await();
        timers.await();
    }

    @Test
    void missesNoWakeUpAndParksWhenIdle() throws Exception {
        Semaphore answered = new Semaphore(0);
        for (int i = 0; i < 20_000; i++) {
            loop.execute(answered::release);
            answered.acquire();
        }
        Thread thread =
                CompletableFuture.supplyAsync(Thread::currentThread, loop).get();
        await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
    }

    @Test
    void runsNothingAfterACrash() throws Exception {
        Error bug = new AssertionError("bug");
        loop.execute(() -> {
            loop.execute(() -> ran.add("after"));
            throw bug;
        });
        assertThat(crash.get()).isSameAs(bug);
        loop.close();
        assertThat(ran).isEmpty();
    }

    @Test
    void warnsOfAnActionThatHoldsTheThreadAndSaysWhoseItIs() {
        ListAppender<ILoggingEvent> log = new ListAppender<>();
        log.list = new CopyOnWriteArrayList<>();
        log.start();
        ((Logger) LoggerFactory.getLogger(EventLoop.class)).addAppender(log);

        loop.execute(() -> {
            long until = loop.nanos() + 250_000_000;
            while (loop.nanos() < until) {
                Thread.onSpinWait();
            }
        });
        await().untilAsserted(() -> assertThat(log.list)
                .extracting(ILoggingEvent::getFormattedMessage)
                .anyMatch(line -> line.matches(".* stalled for \\d{3,} ms in EventLoopTest;.*")));
        log.stop();
    }

    private static void repeat(Consumer<Runnable> post, CountDownLatch turns) {
        post.accept(() -> {
            turns.countDown();
            repeat(post, turns);
        });
    }
}
