package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.UnreadTime;
import dev.tidewater.engine.protocol.problem.CallProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides, once for all the ranges of its partition, whether a record gives a time after the reading of that time has hung. Every
 * range that has not read it waits before it, and says so, as does one that has passed it without using its time. If all say so,
 * the log says that the record gives no time, and they go
 * on. Otherwise one may have gone by that time, so the others wait until they can read it too.
 *
 * <p>No range acts on that decision before the store's copy of the control state has it. A job that was recovered from an earlier
 * copy would take a range that had passed the record for one that had read its time.
 */
final class Inquiries {
    /** Assignments carry them all, and none may be forgotten before the job is past it. Beyond this many, ranges wait. */
    private static final int MAX_TIMELESS = 256;

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Sites sites;

    Inquiries(LeaderContext context, HeartbeatTracker heartbeats) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.sites = new Sites(state, heartbeats);
    }

    /** @param copied the hung calls in the store's copy of the control state */
    void tick(List<HungCall> copied) {
        // A pause ends by itself, and kills must not decide the watermark, so it counts only if its record is skipped.
        List<CallSite> unread = open().filter(
                        call -> !call.isPause() || state.remedies().isSkipping(call.site()))
                .map(HungCall::site)
                .distinct()
                .filter(this::isUnreadByAll)
                .toList();
        for (CallSite site : unread) {
            if (hasRoom()) {
                context.decisions().decide(new ControlEvent.CallHung(HungCall.timelessOnceCopied(site)));
            }
        }
        awaitingCopy()
                .filter(copied::contains)
                .map(call -> new ControlEvent.CallHung(HungCall.timeless(call.site())))
                .toList()
                .forEach(context.decisions()::decide);
    }

    /** Whether it is asked, and not decided, if a record gives a time. */
    boolean isOpen(CallSite site) {
        return open().anyMatch(call -> call.site().equals(site));
    }

    /** Whether it is known that those ranges must read the time, to agree with one that has. */
    boolean needsTime(CallSite site) {
        return isOpen(site) && sites.epochStatesPast(site).anyMatch(epochState -> !hasNotRead(epochState, site));
    }

    Stream<Problem> problems() {
        return Stream.concat(
                open().map(this::whoWaitsAt),
                awaitingCopy()
                        .map(call -> problemAt(
                                call.site(),
                                "every range of its partition waits before " + call.site()
                                        + " until the store has the decision that it gives no time. That takes a store that answers, and the end of"
                                        + " any move or savepoint. To go on without the record: ",
                                true)));
    }

    /** The text ends with the command that skips the record. */
    private static Problem problemAt(CallSite site, String words, boolean force) {
        String command = site.skipCommand() + (force ? " --force" : "");
        return CallProblem.TIMESTAMP_HUNG.of(site.partition(), words + command).withRemedy(command);
    }

    private Problem whoWaitsAt(HungCall call) {
        CallSite site = call.site();
        String who = call.explain()
                + ". Every range of that partition that has yet to read this record's time waits before it";
        String force = "To go on without it, although ranges may then differ on which events are late: ";
        if (needsTime(site)) {
            return problemAt(site, who + ", since another has gone by that time. " + force, true);
        }
        if (!hasRoom()) {
            return problemAt(
                    site,
                    who + ", until the job is past some of the " + MAX_TIMELESS + " that have hung like it. " + force,
                    true);
        }
        return state.remedies().isSkipping(site)
                ? problemAt(site, who + ", until all have said that they have not read it. " + force, true)
                : problemAt(site, who + ". To go on without it: ", false);
    }

    private Stream<HungCall> open() {
        Set<CallSite> decided = sitesOf(call -> call.remainder().isPresent());
        return state.hungCalls().stream().filter(call -> call.inquires() && !decided.contains(call.site()));
    }

    private Stream<HungCall> awaitingCopy() {
        Set<CallSite> inForce = sitesOf(HungCall::withholdsTime);
        return state.hungCalls().stream().filter(call -> call.uncopied() && !inForce.contains(call.site()));
    }

    private Set<CallSite> sitesOf(Predicate<HungCall> which) {
        return state.hungCalls().stream().filter(which).map(HungCall::site).collect(Collectors.toSet());
    }

    private boolean hasRoom() {
        return state.hungCalls().stream().filter(HungCall::uncopied).count() < MAX_TIMELESS;
    }

    /** A later epoch gets its keys from these, and hears of the decision with them. */
    private boolean isUnreadByAll(CallSite site) {
        return sites.epochStatesAt(site).allMatch(epochState -> hasNotRead(epochState, site));
    }

    /** An answer to an earlier inquiry does not count, since the range may have read the time after a retry. */
    private boolean hasNotRead(EpochState epochState, CallSite site) {
        return callsAt(site)
                .filter(HungCall::inquires)
                .anyMatch(call -> heartbeats
                        .reportOf(epochState.owner())
                        .filter(report ->
                                report.unreadTimes().contains(new UnreadTime(epochState.epoch(), call.inquiry())))
                        .isPresent());
    }

    private Stream<HungCall> callsAt(CallSite site) {
        return state.hungCalls().stream().filter(call -> call.site().equals(site));
    }
}
