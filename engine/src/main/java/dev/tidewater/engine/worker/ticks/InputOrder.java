package dev.tidewater.engine.worker.ticks;

import dev.tidewater.api.Job;
import dev.tidewater.engine.port.CoverageSink;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.ticks.AnswerTimes;
import dev.tidewater.engine.time.ticks.LastTick;
import dev.tidewater.engine.time.ticks.Tick;
import java.util.function.LongSupplier;

/**
 * What one term's ranges share to learn the order of the job's inputs. None of it asks Kafka anything until a range needs it.
 *
 * @param wake is run when a range that waits may go on
 */
public record InputOrder(
        Loop loop,
        ProgressClock clock,
        LongSupplier brokersMillis,
        AnswerTimes answerTimes,
        TableCuts cuts,
        TickPages ticks,
        ClockFollower follower,
        StandInTicker standIn,
        GapLog gaps,
        CoverageSink coverage,
        Runnable wake) {
    public static InputOrder of(Ports ports, Topics topics, Job job, String instance, Runnable wake) {
        ProgressClock clock = new ProgressClock(ports.loop()::wallMillis, ports.loop()::nanos);
        Partition ticks = new Partition(topics.ticks(), 0);
        AnswerTimes times = new AnswerTimes(ports);
        return new InputOrder(
                ports.loop(),
                clock,
                ports.log()::nowMillis,
                times,
                new TableCuts(ports, times, job, clock, wake),
                new TickPages(ports, ticks, instance),
                new ClockFollower(new LastTick(ports.log(), ticks), instance, clock, times),
                new StandInTicker(ports, times, job, ticks, clock),
                new GapLog(ports.loop(), clock),
                ports.witness(),
                wake);
    }

    /** For saying that Kafka lacked at this instant what it is about to be asked for. */
    public Reading asking() {
        return new Reading(clock.passedEverywhereMillis(), Moment.now(loop));
    }

    /** For saying that Kafka had by this instant what it has just given. */
    Reading answered() {
        return new Reading(clock.nowMillis(), Moment.now(loop));
    }

    /** See {@link Tick#clockAheadMillis}. */
    long clockAheadMillis() {
        return clock.earliestMillis() - brokersMillis.getAsLong();
    }
}
