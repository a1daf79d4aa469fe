package dev.tidewater.engine.control;

import dev.tidewater.engine.checkpoint.RecoveryPoint;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.schema.Code;

/** An open term. */
public record Member(Admission admission, Code code, JobStatus.Role role, RecoveryPoint recoveryPoint) {
    public Term term() {
        return admission.term();
    }

    Address address() {
        return admission.info().address();
    }

    String id() {
        return admission.info().id();
    }
}
