package dev.tidewater.engine.control.log;

import dev.tidewater.engine.checkpoint.RecoveryPoint;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.schema.Code;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.stream.Stream;

/**
 * An open term.
 *
 * @param resumptions oldest first
 */
public record Member(
        @Field(1) Admission admission,
        @Field(2) Code code,
        @Field(3) JobStatus.Role role,
        @Field(4) RecoveryPoint recoveryPoint,
        @Field(5) List<Resumption> resumptions) {
    public Member(Admission admission, Code code, JobStatus.Role role, RecoveryPoint recoveryPoint) {
        this(admission, code, role, recoveryPoint, List.of());
    }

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
        return new Member(admission, code, newRole, recoveryPoint, resumptions);
    }

    Member advancedTo(RecoveryPoint point) {
        return new Member(admission, code, role, point, resumptions);
    }

    Member with(Resumption resumption) {
        return new Member(
                admission,
                code,
                role,
                recoveryPoint,
                Stream.concat(resumptions.stream(), Stream.of(resumption)).toList());
    }
}
