package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Settings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The last heartbeat that a standby has had from each worker. Workers send it every third, and all of them while the leader is silent.
 * So when it takes over it already knows who was lost with the leader, and what they held.
 */
public final class StandbyHeartbeats {
    /** Nothing but time and estimates may be taken from it, since it was not checked against the log. */
    public record Heard(long nanos, List<RangeStatus> ranges) {}

    private final Loop loop;
    private final long timeoutNanos;
    private final Knocks knocks;
    private final Map<Term, Heard> byTerm = new HashMap<>();
    private ControlState state = new ControlState();

    public StandbyHeartbeats(Ports ports, Settings settings) {
        this.loop = ports.loop();
        this.timeoutNanos = settings.failureTimeout().toNanos();
        this.knocks = new Knocks(ports, settings);
    }

    public Knocks knocks() {
        return knocks;
    }

    public Optional<Heard> lastHeard(Term term) {
        return Optional.ofNullable(byTerm.get(term));
    }

    public void onNotice(Message.Notice notice) {
        if (notice instanceof Message.Heartbeat beat) {
            hear(beat.term(), beat.nonce(), beat.report().ranges());
        } else if (notice instanceof Message.Pulse pulse) {
            hear(
                    pulse.term(),
                    pulse.nonce(),
                    lastHeard(pulse.term()).map(Heard::ranges).orElse(List.of()));
        }
    }

    private void hear(Term term, long nonce, List<RangeStatus> ranges) {
        if (state.findMember(term)
                        .filter(member -> member.admission().nonce() == nonce)
                        .isPresent()
                && byTerm.put(term, new Heard(loop.nanos(), ranges)) == null
                && byTerm.size() > 2 * state.members().size()) {
            byTerm.keySet().removeIf(other -> state.findMember(other).isEmpty());
        }
    }

    /** Sets what the standby has read of the log. */
    void follow(ControlState latest) {
        state = latest;
        byTerm.clear();
    }

    /** Whether nobody is at a quiet leader's address. Unless this standby hears half the workers, it may itself be cut off. */
    boolean isLeaderGone(Address leader, long heardNanos) {
        if (!knocks.at(leader, heardNanos, timeoutNanos).findsNobody()) {
            return false;
        }
        int lively = 0;
        for (Member member : state.members()) {
            Heard heard = byTerm.get(member.term());
            if (heard != null) {
                // Asked now, so that the answer is there by the time this standby leads.
                var _ = knocks.at(member.address(), heard.nanos(), timeoutNanos);
                lively += loop.nanos() - heard.nanos() < timeoutNanos / 3 ? 1 : 0;
            }
        }
        return lively > 0 && 2 * lively >= state.members().size();
    }
}
