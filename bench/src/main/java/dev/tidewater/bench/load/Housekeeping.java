package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Rejects;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the bytes that the brokers take in, and deletes records that have served their purpose, to save disk. It ends the run if a disk is nearly full all the same. */
final class Housekeeping {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeping.class);
    private static final Duration PAUSE = Duration.ofMillis(900);
    private static final long MARK_SECONDS = 5;

    /**
     * How long records outlive their results. An engine that recovers may look a little way back: into the input for
     * keys that had no events, and into the outputs to see which it has published.
     */
    private static final long GRACE_SECONDS = 15;

    private final Brokers brokers;
    private final List<TopicPartition> trimmed;
    private final List<Lane> lanes;
    private final Rejects rejects;
    private final boolean counts;
    private final Deque<Mark> marks = new ArrayDeque<>();
    private final Map<TopicPartition, Growth> growth = new HashMap<>();
    private final AtomicLong bytesWritten = new AtomicLong();

    /** Every record before these offsets was scheduled in this second or earlier. */
    private record Mark(long second, Map<TopicPartition, Long> offsets) {}

    private record Growth(long size, long lastStep) {}

    /** @param counts whether to count bytes, which is of all topics and so needs only one shard */
    Housekeeping(Brokers brokers, List<TopicPartition> trimmed, List<Lane> lanes, Rejects rejects, boolean counts) {
        this.counts = counts;
        this.brokers = brokers;
        this.trimmed = trimmed;
        this.lanes = lanes;
        this.rejects = rejects;
    }

    long bytesWritten() {
        return bytesWritten.get();
    }

    void step() throws InterruptedException {
        Thread.sleep(PAUSE);
        try {
            if (marks.isEmpty() || WallClock.second() >= marks.getLast().second() + MARK_SECONDS) {
                Map<TopicPartition, Long> ends = brokers.endOffsets(trimmed);
                marks.add(new Mark(WallClock.second(), ends));
            }
            if (spent(marks.getFirst())) {
                brokers.deleteBefore(marks.removeFirst().offsets());
            }
            if (counts) {
                Brokers.Disks disks = brokers.disks();
                disks.requireRoom();
                disks.sizes().forEach(this::measure);
            }
        } catch (KafkaException e) {
            LOG.debug("Housekeeping failed, and will be tried again", e);
        }
    }

    private void measure(TopicPartition partition, long size) {
        Growth before = growth.getOrDefault(partition, new Growth(size, 0));
        // A deleted segment hides that step's growth, for which the step before stands in.
        long step = size >= before.size() ? size - before.size() : before.lastStep();
        growth.put(partition, new Growth(size, step));
        bytesWritten.addAndGet(step);
    }

    private boolean spent(Mark mark) {
        long through = mark.second() + GRACE_SECONDS;
        return WallClock.second() > through
                && lanes.stream().allMatch(lane -> lane.ledger.timeline().answeredThrough(through))
                && Load.checkedUpTo(lanes, mark.offsets())
                && rejects.unanswered().stream()
                        .allMatch(place -> place.offset()
                                >= mark.offsets()
                                        .getOrDefault(new TopicPartition(Kafka.READINGS, place.partition()), 0L));
    }
}
