package dev.tidewater.engine.time.ticks;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Questions to Kafka that are asked together. The step ends when they have been answered, or when the {@link AnswerTimes} show that the rest
 * are out of reach. A question that is still open from an earlier step is not asked again. One that failed last
 * time is asked but not waited for. So a broker that hangs delays one step, and has one question open at most.
 */
final class PollStep {
    /** A broker that lags the others of a step by more must not teach later steps to wait, which would widen the windows of all partitions. */
    private static final long STRAGGLER_NANOS = Duration.ofSeconds(1).toNanos();

    /** What outlasts a step. */
    static final class Question {
        private boolean isOpen;
        private boolean hasFailed;
    }

    private final Loop loop;
    private final AnswerTimes.Stopwatch stopwatch;
    private int awaited;
    private @Nullable Long firstAnswerNanos;
    private @Nullable LongConsumer onEnd;

    PollStep(Loop loop, AnswerTimes times) {
        this.loop = loop;
        this.stopwatch = times.start();
    }

    /** @param onAnswer is also given an answer that comes after the step has ended */
    <T> PollStep ask(Question question, Consumer<Consumer<Result<T>>> call, Consumer<Result<T>> onAnswer) {
        if (question.isOpen) {
            return this;
        }
        question.isOpen = true;
        int weight = question.hasFailed ? 0 : 1;
        awaited += weight;
        call.accept(result -> {
            question.isOpen = false;
            question.hasFailed = result instanceof Result.Failed;
            if (!question.hasFailed) {
                timeAnswer();
            }
            onAnswer.accept(result);
            awaited -= weight;
            if (awaited == 0) {
                end();
            }
        });
        return this;
    }

    /** Runs an action once, in a later turn of the loop. It is given the step's {@link AnswerTimes.Stopwatch#waitedMillis}. */
    void then(LongConsumer action) {
        onEnd = action;
        loop.schedule(awaited == 0 ? 0 : Math.max(0, stopwatch.nanosLeft()), this::endIfDue);
    }

    private void timeAnswer() {
        if (firstAnswerNanos == null) {
            firstAnswerNanos = loop.nanos();
        }
        if (loop.nanos() - firstAnswerNanos <= STRAGGLER_NANOS) {
            stopwatch.onAnswer();
        }
    }

    private void endIfDue() {
        long nanosLeft = awaited == 0 ? 0 : stopwatch.nanosLeft();
        if (nanosLeft > 0) {
            loop.schedule(nanosLeft, this::endIfDue);
        } else {
            end();
        }
    }

    private void end() {
        LongConsumer action = onEnd;
        onEnd = null;
        if (action != null) {
            action.accept(stopwatch.waitedMillis());
        }
    }
}
