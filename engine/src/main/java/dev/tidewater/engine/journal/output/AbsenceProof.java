package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Ports;

/**
 * A time at which a partition is known to have lacked a batch.
 *
 * @param moment by this machine's clocks, which only decide whether the batch is worth sending
 * @param brokerMillis by the brokers' clocks, or earlier. The batch bears it as its stamp, and the broker judges its age
 */
public record AbsenceProof(Moment moment, long brokerMillis) {
    /** To be taken before the commit or the search that is to be the evidence. */
    public static AbsenceProof now(Ports ports) {
        return new AbsenceProof(Moment.now(ports.loop()), ports.log().nowMillis());
    }

    /** To be taken once that has counted, since its answer has corrected a clock that had run ahead. */
    AbsenceProof confirmed(Ports ports) {
        return new AbsenceProof(moment, Math.min(brokerMillis, ports.log().nowMillis()));
    }
}
