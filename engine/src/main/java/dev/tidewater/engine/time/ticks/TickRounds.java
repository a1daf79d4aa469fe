package dev.tidewater.engine.time.ticks;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.ProgressClock;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/** Makes one node's {@link Tick}s, each from one round of polls. A round must end before the next begins. */
public final class TickRounds {
    private final Ports ports;
    private final Collection<EndPoller> inputs;
    private final Collection<EndPoller> tables;
    private final TickWriter writer;

    /** See {@link Tick#writer}. */
    private final long life;

    private long ticks;
    private boolean wasAnswered = true;
    private long troubleMillis;

    public TickRounds(
            Ports ports, long life, Collection<EndPoller> inputs, Collection<EndPoller> tables, TickWriter writer) {
        this.ports = ports;
        this.life = life;
        this.inputs = inputs;
        this.tables = tables;
        this.writer = writer;
    }

    public void poll(BiConsumer<List<TopicEnds>, TableCut> then) {
        // In the other order a change could fall behind the cut, and the record that followed it still before the
        // inputs' ends.
        EndPoller.pollAll(inputs, ends -> EndPoller.pollCut(tables, cut -> then.accept(ends, cut)));
    }

    /**
     * Writes what the last round has found. The times are those of the {@link ProgressClock}.
     *
     * @param beganMillis the earliest that the round can have begun
     * @param earliestMillis the least that the clock can show now
     * @param latestMillis the most
     */
    public void write(
            JobTopology layout,
            long beganMillis,
            long earliestMillis,
            long latestMillis,
            List<TopicEnds> ends,
            TableCut cut) {
        long askedMillis = beganMillis - ProgressClock.TOLERANCE_MILLIS;
        long answeredMillis = latestMillis + ProgressClock.TOLERANCE_MILLIS;
        // One poll goes unanswered whenever this node is paused, which is no outage of Kafka.
        boolean isAnswered = ends.stream().allMatch(topic -> topic.unconfirmed().isEmpty());
        troubleMillis = isAnswered || wasAnswered ? troubleMillis : answeredMillis;
        wasAnswered = isAnswered;
        long clockAheadMillis = earliestMillis - latestTimeOfDay();
        long waitedMillis = layout.has(Feature.WATCHED_WINDOWS)
                ? EndPoller.waitedMillis(inputs) + EndPoller.waitedMillis(tables)
                : 0;
        writer.write(new Tick(
                layout.instance(),
                askedMillis,
                answeredMillis,
                ends,
                cut,
                clockAheadMillis,
                troubleMillis,
                life,
                ++ticks,
                waitedMillis));
    }

    /** After a suspension both the clock and what is known of the brokers' time are behind, and only the machine's own time of day shows it. */
    private long latestTimeOfDay() {
        long brokersMillis = ports.log().nowMillis();
        return ports.log().isTimeInDoubt()
                ? Math.max(brokersMillis, ports.loop().wallMillis())
                : brokersMillis;
    }
}
