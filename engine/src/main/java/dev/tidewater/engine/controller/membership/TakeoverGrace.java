package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.keyspace.Term;
import java.util.HashSet;
import java.util.Set;

/**
 * Whether a new leader is still getting in touch with the terms that it inherited. Each costs it a TLS handshake in each
 * direction, on the thread that also carries heartbeats, so until that is over a silence may be its own. It is over once a
 * timeout passes with no first contact, and each term can put that off only twice.
 */
final class TakeoverGrace {
    private final HeartbeatTracker heartbeats;
    private final long timeoutNanos;
    private final Set<Term> unheard = new HashSet<>();
    private final Set<Term> unreached = new HashSet<>();
    private long untilNanos;

    TakeoverGrace(LeaderContext context, HeartbeatTracker heartbeats) {
        this.heartbeats = heartbeats;
        this.timeoutNanos = context.failureTimeoutNanos();
        this.untilNanos = context.nanos();
        context.state().members().forEach(member -> unheard.add(member.term()));
        unreached.addAll(unheard);
    }

    void tick(long nowNanos) {
        unheard.removeIf(term -> !heartbeats.isAlive(term));
        unreached.removeIf(term -> !heartbeats.isAlive(term));
        boolean heard = unheard.removeIf(term -> heartbeats.reportOf(term).isPresent());
        boolean reached = unreached.removeIf(term -> heartbeats.of(term).hasCaughtUp);
        if (heard || reached) {
            untilNanos = nowNanos + timeoutNanos;
        }
    }

    boolean isUnderWay(long nowNanos) {
        return nowNanos < untilNanos;
    }
}
