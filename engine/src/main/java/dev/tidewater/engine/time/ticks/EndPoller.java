package dev.tidewater.engine.time.ticks;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds the confirmed ends of one topic, and then has the brokers deny that it has grown. It follows the topic by its name, through a growth
 * or a new id. It waits for a slow Kafka, but what is out of reach is left out, as {@link PollStep} describes.
 */
public final class EndPoller {
    private static final Position NEVER_ANSWERED = new Position(TopicId.UNKNOWN, TopicEnds.UNKNOWN, 0);

    private static final class PartitionEnd {
        final PollStep.Question question = new PollStep.Question();
        Position latest = NEVER_ANSWERED;

        /** The number of the poll that asked for it. */
        long poll;
    }

    private final Ports ports;
    private final AnswerTimes times;
    private final String topic;
    private final PollStep.Question description = new PollStep.Question();
    private final PollStep.Question denial = new PollStep.Question();
    private final List<PartitionEnd> partitions = new ArrayList<>();
    private TopicId topicId = TopicId.UNKNOWN;
    private boolean needsDescription = true;
    private boolean isPolling;
    private long polls;
    private long lastDeniedPoll;
    private int leastPartitions;
    private long waitedMillis;

    public EndPoller(Ports ports, AnswerTimes times, String topic) {
        this.ports = ports;
        this.times = times;
        this.topic = topic;
    }

    public static List<EndPoller> ofTablesOf(Job job, Ports ports, AnswerTimes times) {
        return job.broadcastTables().stream()
                .map(BroadcastTable::topic)
                .distinct()
                .map(topic -> new EndPoller(ports, times, topic))
                .toList();
    }

    /** Polls several topics side by side. One that Kafka has not described yet is left out. */
    public static void pollAll(Collection<EndPoller> pollers, Consumer<List<TopicEnds>> then) {
        List<TopicEnds> found = new ArrayList<>();
        int[] open = {pollers.size()};
        if (pollers.isEmpty()) {
            then.accept(List.of());
        }
        for (EndPoller poller : pollers) {
            poller.poll(ends -> {
                ends.ifPresent(found::add);
                if (--open[0] == 0) {
                    found.sort(Comparator.comparing(TopicEnds::topic));
                    then.accept(List.copyOf(found));
                }
            });
        }
    }

    /** The cut has each table of which every partition has answered. */
    public static void pollCut(Collection<EndPoller> tables, Consumer<TableCut> then) {
        pollAll(
                tables,
                found -> then.accept(new TableCut(found.stream()
                        .filter(TopicEnds::isComplete)
                        .map(ends -> new TableCut.Table(ends.topic(), ends.topicId(), ends.offsets()))
                        .toList())));
    }

    /** How long Kafka's answers kept the last polls waiting, which ran side by side. */
    public static long waitedMillis(Collection<EndPoller> pollers) {
        return pollers.stream().mapToLong(poller -> poller.waitedMillis).reduce(0, Math::max);
    }

    /** The topic is known to have this many, which may be more than the last poll has ends for. */
    public int leastPartitions() {
        return leastPartitions;
    }

    /** Answers once, in a later turn of the loop. One poll must end before the next begins. */
    public void poll(Consumer<Optional<TopicEnds>> then) {
        if (isPolling) {
            throw new IllegalStateException("a poll of " + topic + " is still open");
        }
        isPolling = true;
        polls++;
        waitedMillis = 0;
        Consumer<Optional<TopicEnds>> finish = ends -> {
            isPolling = false;
            then.accept(ends);
        };
        if (needsDescription) {
            new PollStep(ports.loop(), times)
                    .<Log.TopicInfo>ask(
                            description, answer -> ports.log().describeTopic(topic, answer), this::onDescription)
                    .then(millis -> {
                        waitedMillis += millis;
                        confirmEnds(finish);
                    });
        } else {
            confirmEnds(finish);
        }
    }

    private void onDescription(Result<Log.TopicInfo> result) {
        if (!(result instanceof Result.Ok<Log.TopicInfo>(Log.TopicInfo info))) {
            return;
        }
        if (!info.id().equals(topicId)) {
            topicId = info.id();
            partitions.clear();
            leastPartitions = 0;
        }
        // The broker that answered may be behind the one that told of a growth.
        needsDescription = info.partitions() < leastPartitions;
        leastPartitions = Math.max(leastPartitions, info.partitions());
        while (partitions.size() < info.partitions()) {
            partitions.add(new PartitionEnd());
        }
    }

    private void confirmEnds(Consumer<Optional<TopicEnds>> then) {
        long poll = polls;
        // A late description may change the fields while this poll goes on.
        TopicId id = topicId;
        List<PartitionEnd> asked = List.copyOf(partitions);
        PollStep step = new PollStep(ports.loop(), times);
        for (int index = 0; index < asked.size(); index++) {
            PartitionEnd end = asked.get(index);
            Partition partition = new Partition(topic, index, id);
            step.<Position>ask(end.question, answer -> ports.log().confirmPosition(partition, answer), result -> {
                if (result instanceof Result.Ok<Position>(Position position)
                        && !position.topicId().contradicts(id)) {
                    end.latest = position;
                    end.poll = poll;
                } else {
                    needsDescription = true;
                }
            });
        }
        step.then(millis -> {
            waitedMillis += millis;
            if (asked.isEmpty()) {
                then.accept(Optional.empty());
            } else {
                denyGrowth(id, asked, then);
            }
        });
    }

    private void denyGrowth(TopicId id, List<PartitionEnd> asked, Consumer<Optional<TopicEnds>> then) {
        long poll = polls;
        List<Long> offsets = asked.stream().map(end -> end.latest.offset()).toList();
        List<Integer> epochs =
                asked.stream().map(end -> end.latest.leaderEpoch()).toList();
        List<Integer> unconfirmed = IntStream.range(0, asked.size())
                .filter(index -> asked.get(index).poll != poll)
                .boxed()
                .toList();
        Partition firstNew = new Partition(topic, asked.size());
        new PollStep(ports.loop(), times)
                .<Boolean>ask(denial, answer -> ports.log().exists(firstNew, answer), result -> {
                    if (result instanceof Result.Ok<Boolean>(Boolean exists)) {
                        lastDeniedPoll = exists ? lastDeniedPoll : poll;
                        if (exists && id.equals(topicId)) {
                            leastPartitions = Math.max(leastPartitions, firstNew.index() + 1);
                            needsDescription = true;
                        }
                    }
                })
                .then(millis -> {
                    waitedMillis += millis;
                    then.accept(Optional.of(
                            new TopicEnds(topic, id, offsets, epochs, unconfirmed, lastDeniedPoll == poll)));
                });
    }
}
