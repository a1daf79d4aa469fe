package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.engine.time.ticks.TopicEnds;
import dev.tidewater.engine.worker.input.InputQueue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Where one range's partition ended at earlier times of day, as the ticks have it. That places an overdue timer among the records of a
 * backlog, which the range's own questions cannot do if it was not there to ask them.
 *
 * <p>It reads the ticks around the range's queued records, and only when asked. So it has about one step for each of those, at most.
 */
public final class PastEnds {
    private final InputOrder order;
    private final TimeOfDay timeOfDay;
    private final InputQueue queue;
    private final Partition partition;
    private final JobTopology.Input input;

    /** From an end to a time of day at which Kafka had nothing beyond it. */
    private final TreeMap<Long, Long> steps = new TreeMap<>();

    private long reachedMillis = WatermarkRule.NONE;

    /** It has all that the ticks say of the records before this offset. No tick concerns a preload file, whose offsets are negative. */
    private long knownUntil;

    private long lastPage = TickSearch.FROM_THE_END;
    private boolean isSearching;

    /** @param queue the range's only source */
    public PastEnds(InputOrder order, TimeOfDay timeOfDay, InputQueue queue, JobTopology layout) {
        this.order = order;
        this.timeOfDay = timeOfDay;
        this.queue = queue;
        this.partition = layout.source(queue.range().partition());
        this.input = layout.inputs().get(layout.stageOf(queue.range().partition()));
    }

    /** Whether it has read the ticks up to a queued record. If not, it reads on, and wakes the term. */
    public boolean reaches(long offset) {
        if (offset < knownUntil) {
            return true;
        }
        if (!isSearching) {
            isSearching = true;
            search(
                    Math.max(knownUntil, queue.position()),
                    queue.seenEnd(),
                    order.loop().nanos());
        }
        return false;
    }

    /** Present while an event waits for ticks that cannot be read. */
    public Optional<Problem> problem() {
        return isSearching ? order.ticks().problem() : Optional.empty();
    }

    /** All that Kafka had acknowledged by this time of day lies before the range's position. */
    public long millis() {
        while (!steps.isEmpty() && steps.firstKey() <= queue.position()) {
            reachedMillis = Math.max(reachedMillis, steps.pollFirstEntry().getValue());
        }
        return reachedMillis;
    }

    /** The same for an offset that the range has yet to reach. */
    public long millisAt(long offset) {
        Map.Entry<Long, Long> step = steps.isEmpty() ? null : steps.floorEntry(offset);
        return step == null ? reachedMillis : Math.max(reachedMillis, step.getValue());
    }

    /** @param end the partition went at least so far when the first attempt began */
    private void search(long offset, long end, long beganNanos) {
        long ageMillis = Duration.ofNanos(order.loop().nanos() - beganNanos).toMillis();
        long fromMillis = input.state().ticksCountFromMillis(partition.index(), offset);
        TickSearch.run(order.ticks(), partition, offset, Records.NO_EPOCH, fromMillis, lastPage, near -> {
            lastPage = near.page();
            long lastEnd = near.ticks().stream()
                    .filter(tick -> tick.has(partition, offset, Records.NO_EPOCH))
                    .mapToLong(tick -> tick.endOf(partition))
                    .max()
                    .orElse(offset);
            if (lastEnd == offset
                    && TickWindow.mayStillCome(ageMillis, near.ticks())
                    && !order.ticks().isMissing()) {
                // The last tick that lacks a record may be written only with the first that has it.
                order.loop().schedule(Tick.INTERVAL, () -> search(offset, end, beganNanos));
                return;
            }
            take(near.ticks());
            knownUntil = lastEnd == offset ? end : lastEnd;
            isSearching = false;
            order.wake().run();
        });
    }

    /**
     * A time that is too late would fire a timer ahead of its records, so each step has the earliest that any clock gives it. The lead is the
     * largest nearby, since a controller misjudges it just after its machine's clock has jumped.
     */
    private void take(List<Tick> ticks) {
        long leadMillis = ticks.stream().mapToLong(Tick::clockAheadMillis).reduce(0, Math::max);
        long nowMillis = timeOfDay.nowMillis();
        long behindMillis = Math.max(0, order.brokersMillis().getAsLong() - nowMillis);
        for (Tick tick : ticks) {
            long millis = Math.min(tick.askedMillis() - leadMillis, tick.appendedMillis()) - behindMillis;
            tick.inputs().stream()
                    .filter(this::endsAllOfItsKeys)
                    .forEach(ends ->
                            steps.merge(ends.offsets().get(partition.index()), Math.min(millis, nowMillis), Math::max));
        }
    }

    /** After a growth, the range's keys may have had records in a partition that it does not read. */
    private boolean endsAllOfItsKeys(TopicEnds ends) {
        return ends.offsets().size() == input.partitions()
                && ends.deniesGrowth()
                && ends.lacks(partition, ends.offsets().get(partition.index()), Records.NO_EPOCH);
    }
}
