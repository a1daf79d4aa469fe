package dev.tidewater.engine.controller.autoscale;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.CallProblem;
import java.util.List;
import java.util.Optional;

/** Ranges' statuses, with only what a {@link WorkloadMeter} looks at. */
final class Readings {
    private Readings() {}

    static RangeStatus status(
            Range range, Epoch epoch, long offset, long lag, Optional<Wait> wait, RangeStatus.Reading reading) {
        return new RangeStatus(
                range,
                epoch,
                RangeStatus.Phase.SETTLED,
                offset,
                lag,
                Optional.empty(),
                List.of(),
                0,
                0,
                Optional.empty(),
                Optional.empty(),
                wait,
                0,
                reading,
                List.of(),
                List.of());
    }

    static RangeStatus blocked(RangeStatus status) {
        return new RangeStatus(
                status.range(),
                status.epoch(),
                status.phase(),
                status.offset(),
                status.lag(),
                Optional.empty(),
                List.of(),
                0,
                0,
                Optional.of(CallProblem.RECORD_BLOCKED.of("in", "the function threw")),
                Optional.of(CallSite.ofRecord("in", new Partition("in", 0), status.offset())),
                Optional.of(Wait.CALL),
                0,
                status.reading(),
                List.of(),
                List.of());
    }

    static RangeStatus landing(RangeStatus status) {
        return new RangeStatus(
                status.range(),
                status.epoch(),
                RangeStatus.Phase.LANDING,
                status.offset(),
                status.lag(),
                Optional.empty(),
                List.of(),
                0,
                0,
                Optional.empty());
    }
}
