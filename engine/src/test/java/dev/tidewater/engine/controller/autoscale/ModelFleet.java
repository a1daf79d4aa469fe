package dev.tidewater.engine.controller.autoscale;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Demand;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A job of two stages, whose workers share each evenly, a second at a time. It reports as workers do: only the time in calls, and
 * averaged over several seconds. After a rescale its state moves for a minute, and calls cost a fifth more.
 */
final class ModelFleet {
    static final Duration WINDOW = Duration.ofMinutes(1);

    /** The rest of a full worker's time goes to reading and committing. */
    private static final double SHARE_IN_CALLS = 0.9;

    private static final double KEPT_EACH_SECOND = 0.85;
    private static final int SECONDS_OF_A_MOVE = 60;
    private static final List<List<Integer>> SENDERS = List.of(List.of(), List.of(0));

    /** Its rates are moving averages. */
    private static final class Stage {
        double arrived;
        double waiting;
        double arrivals;
        double calls;
        double busy;

        /** Returns how many it has done. */
        double run(double events, double seconds, double secondsPerCall) {
            arrived += events;
            double done = Math.min(waiting + events, seconds / secondsPerCall);
            waiting += events - done;
            arrivals += (1 - KEPT_EACH_SECOND) * (events - arrivals);
            calls += (1 - KEPT_EACH_SECOND) * (done - calls);
            busy += (1 - KEPT_EACH_SECOND) * (done * secondsPerCall - busy);
            return done;
        }
    }

    private final List<Stage> stages = List.of(new Stage(), new Stage());
    private final WorkloadMeter meter = new WorkloadMeter(WINDOW);
    private int workers;
    private int moveSecondsLeft;

    ModelFleet(int workers) {
        this.workers = workers;
    }

    /** Events that have not been through both stages. */
    double waiting() {
        return stages.getFirst().waiting + stages.getLast().waiting;
    }

    /** @param secondsPerEvent of which each stage takes half */
    Workload step(long nanos, int working, double events, double secondsPerEvent, boolean isKafkaUp) {
        moveSecondsLeft = working == workers ? Math.max(0, moveSecondsLeft - 1) : SECONDS_OF_A_MOVE;
        workers = working;
        double secondsPerCall = secondsPerEvent / 2 * (moveSecondsLeft > 0 ? 1.2 : 1);
        double seconds = isKafkaUp ? workers * SHARE_IN_CALLS / 2 : 0;
        stages.getLast().run(stages.getFirst().run(events, seconds, secondsPerCall), seconds, secondsPerCall);
        List<WorkloadMeter.Reading> readings = new ArrayList<>();
        for (int stage = 0; stage < stages.size(); stage++) {
            readings.add(readingOf(stage, isKafkaUp));
        }
        // All workers are alike, so one reports for them all.
        Workload one = meter.measure(nanos, readings, SENDERS, Workload.Condition.KEEPING_UP);
        return new Workload(
                workers * one.work(),
                workers * one.backlog(),
                workers * one.eventsPerSecond(),
                workers * one.busy(),
                one.fullShare(),
                one.condition());
    }

    private WorkloadMeter.Reading readingOf(int number, boolean isKafkaUp) {
        Stage stage = stages.get(number);
        Epoch epoch = new Epoch(1 + number);
        long lag = Math.round(stage.waiting);
        RangeStatus status = Readings.status(
                Range.whole(number),
                epoch,
                Math.round(stage.arrived) - lag,
                lag,
                lag > 0 ? Optional.of(Wait.TURN) : Optional.empty(),
                isKafkaUp ? RangeStatus.Reading.WELL : RangeStatus.Reading.UNKNOWN);
        Optional<Demand> demand = Optional.of(new Demand(
                epoch,
                List.of(Math.round(60 * stage.calls / workers)),
                Math.round(1e9 * stage.busy / Math.max(1, stage.calls)),
                List.of(),
                Math.round(60 * stage.arrivals / workers),
                lag / workers));
        if (moveSecondsLeft > 0) {
            status = Readings.landing(status);
        }
        return new WorkloadMeter.Reading(number, new Term(1), status, demand, false);
    }
}
