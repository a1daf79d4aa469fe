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
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Asks where the committed records of a job's input partitions end, for one term's {@link InputClock}s. The ranges of a partition share
 * each question, and a partition is asked at most once in a round of reads.
 */
public final class StableEnds {
    /** Every record that was committed at this time of day is before this offset. */
    record End(long offset, long millis) {}

    /** One partition's next question, which has not been sent. */
    private static final class Question {
        List<Consumer<Optional<End>>> askers = new ArrayList<>();
        boolean isUnderWay;
        long restsUntilNanos = Long.MIN_VALUE;
    }

    private final Loop loop;
    private final InputLog log;
    private final TimeOfDay clock;
    private final LongSupplier roundNanos;
    private final Map<Partition, Question> questions = new HashMap<>();

    public StableEnds(Loop loop, InputLog log, TimeOfDay clock, LongSupplier roundNanos) {
        this.loop = loop;
        this.log = log;
        this.clock = clock;
        this.roundNanos = roundNanos;
    }

    /**
     * Answers with an end that was first seen after this call, or with none if Kafka cannot say.
     *
     * @param whenNotGrown runs an action once the brokers have denied that the topic has partitions which the job does not read
     */
    void ask(Partition partition, Consumer<Runnable> whenNotGrown, Consumer<Optional<End>> then) {
        Question question = questions.computeIfAbsent(partition, _ -> new Question());
        question.askers.add(end -> {
            if (end.isPresent()) {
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
        List<Consumer<Optional<End>>> askers = question.askers;
        question.askers = new ArrayList<>();
        question.restsUntilNanos = loop.nanos() + roundNanos.getAsLong();
        long askedMillis = clock.nowMillis();
        log.findStableEnd(partition, result -> {
            question.isUnderWay = false;
            Optional<End> end = result instanceof Result.Ok<Long>(Long offset)
                    ? Optional.of(new End(offset, askedMillis))
                    : Optional.empty();
            askers.forEach(asker -> asker.accept(end));
            sendWhenRested(partition, question);
        });
    }
}
