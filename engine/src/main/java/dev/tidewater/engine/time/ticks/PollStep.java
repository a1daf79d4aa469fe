package dev.tidewater.engine.time.ticks;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.time.SourceTime;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Questions to Kafka that are asked together. The step ends when they have been answered, or when waiting longer would put the
 * partitions that have answered in a gap. A question that is still open from an earlier step is not asked again. One that failed last
 * time is asked but not waited for. So a broker that hangs delays one step, and has one question open at most.
 */
final class PollStep {
    private static final Duration PATIENCE = Duration.ofMillis(SourceTime.PROMPT_MILLIS / 2);

    /** What outlasts a step. */
    static final class Question {
        private boolean isOpen;
        private boolean hasFailed;
    }

    private final Loop loop;
    private int awaited;
    private @Nullable Runnable onEnd;

    PollStep(Loop loop) {
        this.loop = loop;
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
            onAnswer.accept(result);
            awaited -= weight;
            if (awaited == 0) {
                end();
            }
        });
        return this;
    }

    /** Runs an action once, in a later turn of the loop. */
    void then(Runnable action) {
        onEnd = action;
        loop.schedule(awaited == 0 ? Duration.ZERO : PATIENCE, this::end);
    }

    private void end() {
        Runnable action = onEnd;
        onEnd = null;
        if (action != null) {
            action.run();
        }
    }
}
