package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.port.InputLog;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.time.TimeOfDay;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Asks where a job's input partitions end, for one term's {@link InputClock}s. The ranges of a partition share
 * each question, and a partition is asked at most once in a round of reads.
 */
public final class EndQuestions {
    /** Every record that was acknowledged at this time of day is before this offset, also if a transaction still hides it. */
    record End(long offset, long millis) {}

    /** One partition's next question, which has not been sent. */
    private static final class Question {
        List<Consumer<Result<End>>> askers = new ArrayList<>();
        boolean isUnderWay;
        long restsUntilNanos = Long.MIN_VALUE;
    }

    private final Loop loop;
    private final InputLog log;
    private final TimeOfDay clock;
    private final LongSupplier roundNanos;
    private final Map<Partition, Question> questions = new HashMap<>();

    public EndQuestions(Loop loop, InputLog log, TimeOfDay clock, LongSupplier roundNanos) {
        this.loop = loop;
        this.log = log;
        this.clock = clock;
        this.roundNanos = roundNanos;
    }

    /**
     * Answers with an end that was first seen after this call.
     *
     * @param whenNotGrown runs an action once the brokers have denied that the topic has partitions which the job does not read
     */
    void ask(Partition partition, Consumer<Runnable> whenNotGrown, Consumer<Result<End>> then) {
        Question question = questions.computeIfAbsent(partition, _ -> new Question());
        question.askers.add(end -> {
            if (end instanceof Result.Ok) {
                whenNotGrown.accept(() -> then.accept(end));
            } else {
                then.accept(end);
            }
        });
        sendWhenRested(partition, question);
    }

    private void sendWhenRested(Partition partition, Question question) {
        if (!question.isUnderWay && !question.askers.isEmpty()) {
            question.isUnderWay = true;
            long nowNanos = loop.nanos();
            loop.schedule(Math.max(question.restsUntilNanos, nowNanos) - nowNanos, () -> send(partition, question));
        }
    }

    private void send(Partition partition, Question question) {
        List<Consumer<Result<End>>> askers = question.askers;
        question.askers = new ArrayList<>();
        question.restsUntilNanos = loop.nanos() + roundNanos.getAsLong();
        long askedMillis = clock.nowMillis();
        log.confirmPosition(partition, result -> {
            question.isUnderWay = false;
            Result<End> end = result.map(position -> new End(position.offset(), askedMillis));
            askers.forEach(asker -> asker.accept(end));
            sendWhenRested(partition, question);
        });
    }
}
