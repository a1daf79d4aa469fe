package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Position;
import java.util.Optional;

/**
 * Where in a partition one term's unpublished records can lie.
 *
 * <p>An unclean election can take a log back below a floor, and once the log has been emptied nothing shows that. But a batch goes only
 * to the leader that its floor was read from, and to none that is below a floor of the term's commits. So no record is ever written
 * below its floor, and the floor's offset is <em>firm</em> whatever the elections.
 */
final class Floors {
    private Position latest = Position.BEGINNING;

    /** That of the first request that may yet be written. It went to an earlier leader, which can come back with all that it had. */
    private Position firm = Position.BEGINNING;

    /** The highest that the term's next publisher may take for firm. */
    private Position promised = Position.BEGINNING;

    /** No record of the backlog has been written before this, by anybody. The next batch is bound to its leader. */
    Position latest() {
        return latest;
    }

    void onCommitted(Position floor) {
        if (floor.offset() >= promised.offset() || floor.topicId().contradicts(promised.topicId())) {
            promised = floor;
        }
    }

    /** No request for the backlog's records had been made when the partition ended here. */
    void startAt(Position end) {
        latest = end;
        firm = end;
    }

    /** The partition lacked them when it ended here, but a request may be on its way. */
    void advanceTo(Position end) {
        latest = end;
    }

    /** The control log has this floor in place of the commits'. */
    void resumeAt(Position logged) {
        latest = logged;
        promised = logged;
    }

    /** Another publisher of the term may have gone on from here. */
    void allowFor(Position logged) {
        if (logged.offset() < firm.offset() || logged.topicId().contradicts(firm.topicId())) {
            firm = logged;
        }
    }

    /** Whether a later leader's log ends below a committed floor. Nothing may be sent to it until a lower floor is logged. */
    boolean isCutBackTo(Position end) {
        return !end.topicId().contradicts(promised.topicId())
                && end.leaderEpoch() > promised.leaderEpoch()
                && end.offset() < promised.offset();
    }

    /** The firm floor as one of this end's epoch, if that is another than the latest floor's. */
    Optional<Position> firmUnder(Position end) {
        boolean holds = end.topicId().equals(firm.topicId())
                && end.leaderEpoch() != latest.leaderEpoch()
                && end.offset() >= latest.offset();
        return holds ? Optional.of(new Position(firm.topicId(), firm.offset(), end.leaderEpoch())) : Optional.empty();
    }
}
