package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.stream.Stream;

/**
 * An open term.
 *
 * @param resumptions oldest first
 * @param timeoutMillis the worker's own failure timeout
 * @param drained whether it is leaving because an operator has named it
 */
public record Member(
        @Field(1) Admission admission,
        @Field(2) Code code,
        @Field(3) JobStatus.Role role,
        @Field(4) RecoveryPoint recoveryPoint,
        @Field(5) List<Resumption> resumptions,
        @Field(value = 71, optional = true) long timeoutMillis,
        @Field(value = 150, optional = true) boolean drained) {
    public Term term() {
        return admission.term();
    }

    public Address address() {
        return admission.info().address();
    }

    public String id() {
        return admission.info().id();
    }

    Member withRole(JobStatus.Role newRole) {
        return new Member(
                admission, code, newRole, recoveryPoint, resumptions, timeoutMillis, drained && newRole == role);
    }

    Member withCode(Code whole) {
        return new Member(admission, whole, role, recoveryPoint, resumptions, timeoutMillis, drained);
    }

    Member asDrained() {
        return new Member(admission, code, role, recoveryPoint, resumptions, timeoutMillis, true);
    }

    Member advancedTo(RecoveryPoint point) {
        return new Member(admission, code, role, point, resumptions, timeoutMillis, drained);
    }

    Member with(Resumption resumption) {
        return new Member(
                admission,
                code,
                role,
                recoveryPoint,
                Stream.concat(resumptions.stream(), Stream.of(resumption)).toList(),
                timeoutMillis,
                drained);
    }
}
