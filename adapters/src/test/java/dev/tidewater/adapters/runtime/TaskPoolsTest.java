package dev.tidewater.adapters.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.Tasks.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class TaskPoolsTest {
    private final BlockingQueue<Runnable> mail = new LinkedBlockingQueue<>();

    @AutoClose
    private final TaskPools tasks = new TaskPools(mail::add);

    @Test
    void anIoExceptionIsAFailedResult() throws Exception {
        Result<String> result = answer(Kind.UPKEEP, () -> {
            throw new IOException("disk full");
        });
        assertThat(result).isEqualTo(Result.failed(Result.Fault.UNAVAILABLE, "java.io.IOException: disk full"));
    }

    @Test
    void anyOtherExceptionIsThrownOnTheLoop() {
        RuntimeException bug = new NullPointerException();
        assertThatThrownBy(() -> answer(Kind.LOCAL_READ, () -> {
                    throw bug;
                }))
                .hasCause(bug);
    }

    @Test
    void dozensOfRemoteReadsBlockAtOnceAndHoldUpNoOtherKind() throws Exception {
        Phaser together = new Phaser(33);
        for (int i = 0; i < 32; i++) {
            tasks.submit(Kind.REMOTE_READ, together::arriveAndAwaitAdvance, _ -> {});
        }
        assertThat(answer(Kind.LOCAL_READ, () -> "read")).isEqualTo(Result.ok("read"));
        together.awaitAdvanceInterruptibly(together.arrive());
    }

    @Test
    void tasksBeyondThePoolsSizeWaitTheirTurn() throws Exception {
        Set<Result<Integer>> results = new HashSet<>();
        IntStream.range(0, 1000).forEach(i -> tasks.submit(Kind.MERGE, () -> i, results::add));
        for (int i = 0; i < 1000; i++) {
            mail.take().run();
        }
        assertThat(results).hasSize(1000);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void backgroundWorkRunsAtLowPriorityAndLocalReadsDoNot() throws Exception {
        int normal = niceness();
        assertThat(answer(Kind.MERGE, TaskPoolsTest::niceness)).isIn(Result.ok(10), Result.ok(Math.max(10, normal)));
        assertThat(answer(Kind.UPKEEP, TaskPoolsTest::niceness)).isIn(Result.ok(10), Result.ok(Math.max(10, normal)));
        assertThat(answer(Kind.LOCAL_READ, TaskPoolsTest::niceness)).isEqualTo(Result.ok(normal));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aLoneReadOfTheStoreHasNormalPriorityAndItsLayersHaveTheirCallers() throws Exception {
        int normal = niceness();
        Tasks.Task<Integer> ofALayer = () -> {
            FutureTask<Integer> layer = new FutureTask<>(TaskPoolsTest::niceness);
            tasks.runSideBySide(List.of(layer));
            return layer.resultNow();
        };
        assertThat(answer(Kind.UPKEEP, ofALayer)).isIn(Result.ok(10), Result.ok(Math.max(10, normal)));
        assertThat(answer(Kind.REMOTE_READ, ofALayer)).isEqualTo(Result.ok(normal));
    }

    @Test
    void aRequestThatOutlastsItsTimeoutFailsOnceAndIsInterrupted() throws Exception {
        CountDownLatch interrupted = new CountDownLatch(1);
        List<ServiceReply> replies = new ArrayList<>();
        tasks.callService(
                () -> {
                    try {
                        new CountDownLatch(1).await();
                    } catch (InterruptedException e) {
                        interrupted.countDown();
                    }
                    return "too late";
                },
                Duration.ofMillis(20),
                replies::add);

        mail.take().run();
        interrupted.await();
        tasks.callService(() -> "in time", Duration.ofMinutes(1), replies::add);
        mail.take().run();

        assertThat(replies).extracting(ServiceReply::answer).containsExactly(null, "in time");
        assertThat(replies.getFirst().failure()).isInstanceOf(TimeoutException.class);
    }

    @Test
    void aRequestThatIgnoresItsInterruptEndsOnlyWhenItReturns() throws Exception {
        CompletableFuture<String> answer = new CompletableFuture<>();
        List<String> heard = new ArrayList<>();
        tasks.callService(answer::join, Duration.ofMillis(20), _ -> heard.add("reply"), () -> heard.add("end"));

        mail.take().run();
        assertThat(heard).containsExactly("reply");
        assertThat(mail).isEmpty();

        answer.complete("late");
        mail.take().run();
        assertThat(heard).containsExactly("reply", "end");
    }

    @Test
    void aFailureSaysWhetherTheProcessStoodStillMeanwhile() throws Exception {
        AtomicLong clock = new AtomicLong();
        Duration never = Duration.ofMinutes(1);
        List<ServiceReply> replies = new ArrayList<>();
        try (TaskPools paused = new TaskPools(mail::add, "", clock::get)) {
            paused.callService(() -> clock.addAndGet(never.toNanos()), never, replies::add);
            mail.take().run();
            paused.callService(
                    () -> {
                        clock.addAndGet(never.toNanos());
                        throw new TimeoutException("the handler's own");
                    },
                    never,
                    replies::add);
            mail.take().run();
            paused.callService(() -> new LinkedBlockingQueue<>().take(), Duration.ofMillis(20), replies::add);
            mail.take().run();
        }

        assertThat(replies).extracting(ServiceReply::paused).containsExactly(false, true, false);
    }

    private static int niceness() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ")[17]);
    }

    private <T> Result<T> answer(Kind kind, Tasks.Task<T> task) throws InterruptedException {
        List<Result<T>> answers = new ArrayList<>();
        tasks.submit(kind, task, answers::add);
        mail.take().run();
        return answers.getFirst();
    }
}
