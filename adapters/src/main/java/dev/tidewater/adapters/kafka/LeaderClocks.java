package dev.tidewater.adapters.kafka;

import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.LeaderClock;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the clock of each broker that takes outputs, and keeps stamps from being ahead of it.
 *
 * <p>Kafka has no request for the time. But a broker that refuses a stamp says which ones it would take just then, so it is sent a
 * batch from 1970. That batch is {@linkplain Batches#unwritable never written}, even by a topic that has lost its limit.
 */
final class LeaderClocks {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderClocks.class);
    private static final Pattern RANGE = Pattern.compile("within \\[(-?[0-9]{1,19}), (-?[0-9]{1,19})]");
    private static final List<String> LIMITS =
            List.of(MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG, MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG);

    /** A topic that takes any stamp tells no time, and needs none. The job gives it a limit, so it is soon asked again. */
    private static final long UNLIMITED_MILLIS = 1_000;

    private final Routes routes;
    private final Connections connections;
    private final OutputGuards guards;
    private final BrokerClock ownClocks;
    private final Timers timers;
    private final Map<Endpoint, LeaderClock> clocks = new HashMap<>();
    private final Map<Question, List<Consumer<Result<Boolean>>>> open = new HashMap<>();
    private final Map<String, Long> unlimitedUntilMillis = new HashMap<>();

    /** Brokers whose answer was in words that this release does not know. They are not asked again. */
    private final Set<Endpoint> unreadable = new HashSet<>();

    /** A topic that is forbidden or offline must not hold up another's batches. */
    private record Question(Endpoint broker, String topic) {}

    LeaderClocks(Routes routes, Connections connections, OutputGuards guards, BrokerClock ownClocks, Timers timers) {
        this.routes = routes;
        this.connections = connections;
        this.guards = guards;
        this.ownClocks = ownClocks;
        this.timers = timers;
    }

    /** Reads the clocks of a topic's leaders before there is a batch for them, which spares the first one a search. */
    void readAhead(String topic) {
        routes.find(
                new Partition(topic, 0), _ -> routes.leadersOf(topic).forEach(leader -> readIfDue(leader, _ -> {})));
    }

    /** Answers with the stamp that a batch for this leader may bear, or fails it unsent. */
    void limit(Leader leader, long stampMillis, long evidenceNanos, Consumer<Result<Long>> then) {
        LeaderClock clock = clockOf(leader);
        OptionalLong limited = clock.limit(stampMillis, evidenceNanos, ownClocks.moment());
        Result<Long> outdated = Result.failed(
                Result.Fault.OUTDATED, "the clock of the leader of " + leader.partition() + " has only just been read");
        if (limited.isPresent()) {
            readIfDue(leader, Answers.onOk(_ -> {}, told -> noteIfUnlimited(leader, told)));
            then.accept(Result.ok(limited.getAsLong()));
        } else if (tellsNoTime(leader)) {
            then.accept(Result.ok(stampMillis));
        } else if (clock.needsReading(ownClocks.moment())) {
            read(leader, Answers.onOk(then, told -> {
                noteIfUnlimited(leader, told);
                then.accept(told ? outdated : Result.ok(stampMillis));
            }));
        } else {
            then.accept(outdated);
        }
    }

    void onStampRefused(Leader leader) {
        clockOf(leader).onStampRefused();
    }

    private LeaderClock clockOf(Leader leader) {
        return clocks.computeIfAbsent(leader.broker(), _ -> new LeaderClock());
    }

    private boolean tellsNoTime(Leader leader) {
        return unreadable.contains(leader.broker())
                || timers.nowMillis()
                        < unlimitedUntilMillis.getOrDefault(leader.partition().topic(), Long.MIN_VALUE);
    }

    private void noteIfUnlimited(Leader leader, boolean toldTheTime) {
        if (!toldTheTime) {
            unlimitedUntilMillis.put(leader.partition().topic(), timers.nowMillis() + UNLIMITED_MILLIS);
        }
    }

    private void readIfDue(Leader leader, Consumer<Result<Boolean>> then) {
        if (clockOf(leader).needsReading(ownClocks.moment())
                && !tellsNoTime(leader)
                && open.keySet().stream().noneMatch(each -> each.broker().equals(leader.broker()))) {
            read(leader, then);
        }
    }

    /** Answers whether the broker told its time. */
    private void read(Leader leader, Consumer<Result<Boolean>> then) {
        Question question = new Question(leader.broker(), leader.partition().topic());
        List<Consumer<Result<Boolean>>> waiters = open.computeIfAbsent(question, _ -> new ArrayList<>());
        waiters.add(then);
        if (waiters.size() > 1) {
            return;
        }
        Consumer<Result<OptionalLong>> answer = routes.watching(result -> {
            open.remove(question);
            // Of several questions at once the first answer will do, and later ones would outdate evidence.
            if (result instanceof Result.Ok<OptionalLong>(OptionalLong millis)
                    && millis.isPresent()
                    && clockOf(leader).needsReading(ownClocks.moment())) {
                clockOf(leader).onReading(millis.getAsLong(), ownClocks.moment());
            }
            waiters.forEach(waiter -> waiter.accept(result.map(OptionalLong::isPresent)));
        });
        guards.findSettings(
                leader.broker(), question.topic(), LIMITS, Answers.onOk(answer, limits -> ask(leader, limits, answer)));
    }

    private void ask(Leader leader, Map<String, String> limits, Consumer<Result<OptionalLong>> then) {
        long beforeMillis = limitIn(limits, MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG);
        long afterMillis = limitIn(limits, MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG);
        if (beforeMillis == Long.MAX_VALUE) {
            then.accept(Result.ok(OptionalLong.empty()));
            return;
        }
        TimeRequests.send(
                connections,
                leader,
                Lane.PUBLISH,
                Batches.unwritable(),
                result -> then.accept(
                        Answers.derive(result, answer -> timeIn(answer, leader, beforeMillis, afterMillis))));
    }

    private static long limitIn(Map<String, String> limits, String name) {
        return Optional.ofNullable(limits.get(name)).map(Long::parseLong).orElse(Long.MAX_VALUE);
    }

    private Result<OptionalLong> timeIn(
            PartitionProduceResponse answer, Leader leader, long beforeMillis, long afterMillis) {
        Errors error = Errors.forCode(answer.errorCode());
        if (error.exception() instanceof RetriableException || error == Errors.UNKNOWN_SERVER_ERROR) {
            return Answers.failure("write to " + leader.partition(), error);
        }
        if (error != Errors.INVALID_TIMESTAMP && error != Errors.NONE) {
            // It has passed the stamp, or has an objection that the next real batch will hear too.
            return Result.ok(OptionalLong.empty());
        }
        Matcher range = RANGE.matcher(answer.recordErrors().stream()
                .map(each -> Objects.toString(each.batchIndexErrorMessage(), ""))
                .findFirst()
                .orElse(""));
        if (!range.find()) {
            if (unreadable.add(leader.broker())) {
                LOG.warn(
                        "The broker at {} does not say which timestamps it takes, as Kafka 3.9 to 4.4 do. Keep its clock in step with the"
                                + " other brokers', since results cannot be checked against it",
                        leader.broker());
            }
            return Result.ok(OptionalLong.empty());
        }
        long millis = Long.parseLong(range.group(1)) + beforeMillis;
        // With no limit on the future, the broker's sum overflows just as this one does.
        return millis + afterMillis == Long.parseLong(range.group(2))
                ? Result.ok(OptionalLong.of(millis))
                : Answers.unavailable("the limits on timestamps of " + leader.partition() + " are changing");
    }
}
