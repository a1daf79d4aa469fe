package dev.tidewater.engine.control;

import dev.tidewater.engine.commit.JournalRecord;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Report;
import java.util.List;
import java.util.function.BiConsumer;

/** Decides when to fence a term. A wrong guess costs a failover, never an answer. */
final class FailureDetector {
    private final Council council;
    private final Roster roster;
    private final Admissions admissions;
    private final BiConsumer<Member, String> fence;
    private final Forbearance forbearance;
    private final Takeover takeover;
    private long lastTickNanos;
    private long nextStallFenceNanos;

    FailureDetector(Council council, Roster roster, Admissions admissions, BiConsumer<Member, String> fence) {
        this.council = council;
        this.roster = roster;
        this.admissions = admissions;
        this.fence = fence;
        this.forbearance = new Forbearance(council.failureTimeoutNanos());
        this.takeover = new Takeover(council, roster);
        this.lastTickNanos = council.nanos();
        this.nextStallFenceNanos = council.nanos();
    }

    /** One closed connection may be chance. A second, or a refusal to open another, is a process that has gone. */
    void onDisconnect(Address peer) {
        for (Member member : council.state().members()) {
            if (member.address().equals(peer) && roster.isAlive(member.term())) {
                Roster.Presence presence = roster.of(member.term());
                long graceNanos = ++presence.disconnects > 1
                        ? 0
                        : 2 * council.settings().heartbeatInterval().toNanos();
                presence.deadlineNanos = Math.min(presence.deadlineNanos, council.nanos() + graceNanos);
                if (presence.disconnects == 1) {
                    // Only once, since each refusal is another disconnect.
                    council.ports().network().connect(peer);
                }
            }
        }
    }

    void tick() {
        long now = council.nanos();
        // While this process was not running it could hear nobody.
        long pausedNanos = Math.max(
                0, now - lastTickNanos - 2 * council.settings().tickInterval().toNanos());
        lastTickNanos = now;
        takeover.tick(now);
        List<Member> alive = council.state().members().stream()
                .filter(member -> roster.isAlive(member.term()))
                .toList();
        alive.forEach(member -> roster.of(member.term()).deadlineNanos += pausedNanos);
        // If nobody at all is heard, it is likely this controller that is cut off, and there is nobody to take over.
        if (alive.stream().anyMatch(member -> roster.isResponsive(member.term())) || admissions.isAnyoneWaiting()) {
            alive.forEach(member -> check(member, roster.of(member.term()), now));
        }
    }

    private void check(Member member, Roster.Presence presence, long now) {
        long patienceNanos = 2 * council.failureTimeoutNanos();
        long extraNanos = forbearance.extraNanos(council.state().members().size(), now);
        boolean maySuspect = !takeover.isUnderWay(now);
        if (now >= presence.deadlineNanos && council.state().isDismissed(member)) {
            fence.accept(member, "it has left");
        } else if (now >= presence.deadlineNanos && presence.disconnects > 0) {
            fence.accept(member, "its connection closed");
        } else if (maySuspect && now >= presence.deadlineNanos + extraNanos) {
            forbearance.noteFence(now);
            fence.accept(member, "it has gone silent");
        } else if (maySuspect && presence.behindSinceNanos < now - 2 * patienceNanos - extraNanos) {
            forbearance.noteFence(now);
            fence.accept(member, "it does not hear the controller");
        } else if (presence.report().map(Report::stalledMillis).orElse(0L)
                < council.settings().failureTimeout().toMillis()) {
            presence.wellSinceNanos = Long.MAX_VALUE;
        } else if (presence.wellSinceNanos < now - patienceNanos && now >= nextStallFenceNanos) {
            // One at a time: many stuck terms point at Kafka, and moving their ranges would only add to its load.
            nextStallFenceNanos = now + council.failureTimeoutNanos();
            council.ports().witness().saw(Rare.STALLED_WORKER_FENCED);
            fence.accept(member, "it cannot commit or release, though its journal partition is well");
        } else if (!presence.probing) {
            if (presence.wellSinceNanos < now - patienceNanos) {
                council.ports().witness().saw(Rare.STALLED_WORKER_WAITED_ITS_TURN);
            }
            probe(member, presence, now);
        }
    }

    /** Fencing a worker whose broker is sick gains nothing, so a stuck commit counts against it only while a probe gets through. */
    private void probe(Member member, Roster.Presence presence, long startNanos) {
        presence.probing = true;
        byte[] probe = JournalRecord.FORMAT.encode(new JournalRecord.Probe());
        council.ports().log().append(council.journal(member.admission().journal()), probe, result -> {
            if (result instanceof Result.Ok && council.nanos() - startNanos < council.failureTimeoutNanos()) {
                presence.wellSinceNanos = Math.min(presence.wellSinceNanos, council.nanos());
            } else {
                council.ports().witness().saw(Rare.SICK_JOURNAL_SPARED_WORKER);
                presence.wellSinceNanos = Long.MAX_VALUE;
            }
            council.ports().loop().schedule(council.settings().heartbeatInterval(), () -> presence.probing = false);
        });
    }
}
