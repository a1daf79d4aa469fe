package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Asks every broker whether it knows of a partition. Each learns of new partitions in its own time, and one that is cut off
 * from the cluster's controller never does. But a record that is on two replicas has two brokers that know, so one broker
 * need not answer, and a single slow or dead one delays nothing. That holds only for a topic that acknowledges nothing on one
 * replica alone. For any other, every member must answer. One that Kafka has fenced is no member, and whoever has heard of that
 * has also heard of each partition that it led.
 *
 * <p>One broker that knows is enough to tell a producer. So when the question is whether a partition has been announced, the last broker is
 * spared only on the word of Kafka's controller.
 *
 * <p>The question is a ListOffsets, whose answer, unlike that to Metadata, does not grow with the topic.
 */
final class PartitionProbes {
    /** In a large cluster the questions are spaced out, to a thousand requests a second. */
    private static final long MILLIS_PER_BROKER = 1;

    /** The last broker has this long, before the controller is troubled. */
    private static final long LATE_MILLIS = 10;

    private static final long SETTINGS_KEPT_MILLIS = 10_000;

    /** What a topic's settings allow. Until they have been read, they allow nothing. */
    private static final class Copies {
        boolean atLeastTwo;
        boolean asking;
        long dueMillis = Long.MIN_VALUE;
    }

    private static final class Question {
        final Partition partition;
        final Consumer<Result<Boolean>> then;
        final List<Endpoint> deniers = new ArrayList<>();
        final BiConsumer<Question, Result<Boolean>> judge;
        int brokers;
        int failures;
        boolean answered;

        /** Whether Kafka's controller was asked, and did not say. */
        boolean askedInVain;

        /** @param judge is given each denial and failure, once that has been counted */
        Question(Partition partition, Consumer<Result<Boolean>> then, BiConsumer<Question, Result<Boolean>> judge) {
            this.partition = partition;
            this.then = then;
            this.judge = judge;
        }

        void hear(Endpoint broker, Result<Boolean> result) {
            switch (result) {
                case Result.Ok<Boolean>(Boolean known) when known -> answer(result);
                case Result.Ok<Boolean> _ -> deniers.add(broker);
                case Result.Failed<Boolean> _ -> failures++;
            }
            if (!answered) {
                judge.accept(this, result);
            }
        }

        void answer(Result<Boolean> result) {
            if (!answered) {
                answered = true;
                then.accept(result);
            }
        }
    }

    private final Brokers brokers;
    private final Connections connections;
    private final Timers timers;
    private final SettingsChecks settings;
    private final Map<String, Copies> copiesByTopic = new HashMap<>();

    /** For each broker that is being asked, the questions that are still to be put to it. */
    private final Map<Endpoint, Deque<Question>> backlogs = new HashMap<>();

    private long nextMillis;

    PartitionProbes(Brokers brokers, Connections connections, Timers timers, SettingsChecks settings) {
        this.settings = settings;
        this.brokers = brokers;
        this.connections = connections;
        this.timers = timers;
        this.nextMillis = timers.nowMillis();
    }

    void ask(Partition partition, Consumer<Result<Boolean>> then) {
        Copies copies = copiesByTopic.computeIfAbsent(partition.topic(), _ -> new Copies());
        Question question = new Question(partition, then, (asked, result) -> judgeByCopies(asked, result, copies));
        boolean first = copies.dueMillis == Long.MIN_VALUE;
        if (first) {
            // So that a broker that is silent from the start does not hold up the first question.
            readSettings(partition.topic(), copies, () -> askInTurn(question));
            return;
        }
        if (!copies.asking && timers.nowMillis() >= copies.dueMillis) {
            readSettings(partition.topic(), copies, () -> {});
        }
        askInTurn(question);
    }

    void askWhetherAnnounced(Partition partition, Consumer<Result<Boolean>> then) {
        askInTurn(new Question(partition, then, this::judgeWithTheController));
    }

    private static void judgeByCopies(Question question, Result<Boolean> latest, Copies copies) {
        int spared = question.brokers > 2 && copies.atLeastTwo ? 1 : 0;
        if (latest instanceof Result.Ok
                ? question.deniers.size() >= question.brokers - spared
                : question.failures > spared) {
            question.answer(latest);
        }
    }

    private void judgeWithTheController(Question question, Result<Boolean> latest) {
        int unheard = question.brokers - question.deniers.size();
        if (unheard == 0 || question.failures > 1 || question.brokers == 1 || question.askedInVain) {
            question.answer(latest);
        } else if (unheard == 1 && latest instanceof Result.Ok) {
            timers.after(LATE_MILLIS, () -> askTheController(question));
        }
    }

    private void askTheController(Question question) {
        if (question.answered) {
            return;
        }
        ControllerCount.ask(connections, question.deniers.getFirst(), question.partition.topic(), count -> {
            question.askedInVain = count.isEmpty();
            if (count.isPresent()) {
                question.answer(Result.ok(count.getAsInt() > question.partition.index()));
            } else if (question.failures > 0) {
                question.answer(
                        Answers.unavailable(
                                "one broker does not answer, nor does Kafka's controller, which answers only with the right Alter on the topic"));
            }
        });
    }

    private void readSettings(String topic, Copies copies, Runnable then) {
        copies.asking = true;
        settings.trustsOneDisk(topic, result -> {
            copies.asking = false;
            if (result instanceof Result.Ok<Boolean>(Boolean oneDisk)) {
                copies.atLeastTwo = !oneDisk;
                copies.dueMillis = timers.nowMillis() + SETTINGS_KEPT_MILLIS;
            }
            then.run();
        });
    }

    private void askInTurn(Question question) {
        long now = timers.nowMillis();
        long waitMillis = Math.max(0, nextMillis - now);
        nextMillis = now + waitMillis + MILLIS_PER_BROKER * brokers.all().size();
        if (waitMillis == 0) {
            askAll(question);
        } else {
            timers.after(waitMillis, () -> askAll(question));
        }
    }

    private void askAll(Question question) {
        List<Endpoint> members = brokers.all();
        if (members.isEmpty()) {
            question.answer(Answers.unavailable("no broker has listed the cluster's members yet"));
        }
        question.brokers = members.size();
        for (Endpoint broker : members) {
            Deque<Question> backlog = backlogs.get(broker);
            if (backlog == null) {
                backlogs.put(broker, new ArrayDeque<>());
                send(broker, question);
            } else {
                backlog.removeIf(earlier -> earlier.answered);
                backlog.add(question);
            }
        }
    }

    private void send(Endpoint broker, Question question) {
        ListOffsetsPartition target = new ListOffsetsPartition()
                .setPartitionIndex(question.partition.index())
                .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP);
        ListOffsetsRequest.Builder request = ListOffsetsRequest.Builder.forConsumer(
                        true, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(List.of(new ListOffsetsTopic()
                        .setName(question.partition.topic())
                        .setPartitions(List.of(target))));
        connections.send(broker, Lane.WATCH, request, Connections.TIMEOUT_MILLIS, ListOffsetsResponse.class, result -> {
            Deque<Question> backlog = Objects.requireNonNull(backlogs.get(broker));
            backlog.removeIf(later -> later.answered);
            Question next = backlog.poll();
            if (next == null) {
                backlogs.remove(broker);
            } else {
                send(broker, next);
            }
            question.hear(broker, Answers.derive(result, response -> isKnown(question.partition, response)));
        });
    }

    private static Result<Boolean> isKnown(Partition partition, ListOffsetsResponse response) {
        Errors error = Errors.forCode(
                response.topics().getFirst().partitions().getFirst().errorCode());
        return switch (error) {
            case UNKNOWN_TOPIC_OR_PARTITION -> Result.ok(false);
            case NONE, NOT_LEADER_OR_FOLLOWER, OFFSET_NOT_AVAILABLE, LEADER_NOT_AVAILABLE -> Result.ok(true);
            default -> Answers.failure("say whether it has " + partition, error);
        };
    }
}
