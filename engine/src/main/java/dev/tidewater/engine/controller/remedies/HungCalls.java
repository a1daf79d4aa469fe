package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.StuckWorkers;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.LastCall;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.problem.CallProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each call that a worker has given up on, so that it costs that worker and no other. The call then stands, and reaches every
 * later owner together with its range, until the job is past it or an operator asks for a {@link Remedy.RetryRecord}.
 */
public final class HungCalls {
    private static final Logger LOG = LoggerFactory.getLogger(HungCalls.class);

    /** Each has cost a restart, so this many are rare. One that is retried to make room costs another. {@link Inquiries} limits the lifted ones. */
    private static final int MAX_STANDING = 256;

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final StuckWorkers stuck;
    private final ControlCopies copies;
    private final Sites sites;
    private final Inquiries inquiries;
    private final Deaths deaths = new Deaths();

    /** When this leader first saw each pause that stands. */
    private final Map<HungCall, Long> pausedNanos = new HashMap<>();

    public HungCalls(LeaderContext context, HeartbeatTracker heartbeats, StuckWorkers stuck, ControlCopies copies) {
        this.copies = copies;
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.stuck = stuck;
        this.sites = new Sites(state, heartbeats);
        this.inquiries = new Inquiries(context, heartbeats);
    }

    /** Must come before the worker's term ends, since its successors may begin then. */
    public void onTimedOut(Member member, Message.TimedOut report) {
        report.call()
                .filter(call -> !stuck.isOutOfDate(call.site(), report.newestEpoch()))
                .filter(call -> state.hungCalls().stream().noneMatch(logged -> logged.covers(call)))
                .ifPresent(call -> {
                    LOG.error(
                            "The job's code hung on {} in {}, and its range is blocked there. It was\n\tat {}",
                            call.site(),
                            member.id(),
                            String.join("\n\tat ", call.stack()));
                    log(call);
                });
    }

    public void onDied(Message.Died report) {
        LastCall last = report.call();
        last.siteIn(state.layout())
                .filter(site -> !stuck.isOutOfDate(site, Optional.of(last.newestEpoch())))
                .flatMap(site -> deaths.add(report.nonce(), site, last))
                .filter(call -> state.hungCalls().stream().noneMatch(logged -> logged.covers(call)))
                .ifPresent(this::log);
    }

    /** A range says itself that it is blocked, so these are only for views, for partitions with a range that no worker speaks for, and for those that wait before a record's time. */
    public List<Problem> problems() {
        Stream<Problem> views = state.hungCalls().stream()
                .filter(call -> call.site().isView())
                .map(call -> CallProblem.VIEW_HUNG
                        .of(call.site().partition(), whatIsDeclinedFor(call) + " are declined, since " + call.explain())
                        .withRemedy(call.site().retryCommand()));
        Stream<Problem> others = state.hungCalls().stream()
                .filter(call -> !call.site().isView() && !call.ahead() && !call.lifted())
                .filter(call -> !state.remedies().isSkipping(call.site()))
                .filter(call -> (call.isPause() && call.inTimestamp())
                        || sites.epochStatesAt(call.site())
                                .anyMatch(epochState -> !heartbeats.isAlive(epochState.owner())))
                .filter(call -> !inquiries.isOpen(call.site()))
                .map(call -> CallProblem.CALL_HUNG
                        .of(
                                call.site().partition(),
                                call.explain() + ". To go on without it: "
                                        + call.site().skipCommand())
                        .withRemedy(call.site().skipCommand()));
        return Stream.of(inquiries.problems(), others, views)
                .flatMap(some -> some)
                .distinct()
                .toList();
    }

    private String whatIsDeclinedFor(HungCall view) {
        return view.stopsAllViews(state.hungCalls())
                ? "all views of stage " + view.site().stage()
                : "reads of one key";
    }

    Assessment assess(Remedy.RetryRecord retry) {
        CallSite site = retry.site();
        if (state.hungCalls().stream()
                .noneMatch(call -> !call.lifted() && call.site().equals(site))) {
            return new Assessment.Refused("no call has hung on " + site
                    + ", or it has been retried since. A call that throws is tried again without this command");
        }
        if (state.remedies().isSkipping(site) && !inquiries.isOpen(site)) {
            return new Assessment.Refused(site + " has been skipped");
        }
        return new Assessment.Possible(
                "The job's code is run again for " + site + ". If it hangs again, all of that worker's ranges wait for"
                        + " call-timeout, and the worker exits. All state is kept.",
                () -> retry(site));
    }

    void tick() {
        state.hungCalls().stream()
                .filter(call -> isOver(call) && !(isSaving() && call.lifted()))
                .map(HungCall::site)
                .toList()
                .forEach(this::clear);
        inquiries.tick(copies.uploaded().map(ControlEvent.Restated::hungCalls).orElse(List.of()));
        pausedNanos.keySet().retainAll(state.hungCalls());
        state.hungCalls().stream().filter(this::hasPausedEnough).findFirst().ifPresent(this::endPause);
    }

    private boolean hasPausedEnough(HungCall call) {
        return call.isPause()
                && context.nanos() - pausedNanos.computeIfAbsent(call, _ -> context.nanos())
                        >= TimeUnit.MILLISECONDS.toNanos(call.pauseMillis());
    }

    /** The log clears a whole site, so whatever else stands there is logged again. */
    private void endPause(HungCall over) {
        List<HungCall> others = state.hungCalls().stream()
                .filter(call -> call.site().equals(over.site()) && !call.equals(over) && !call.lifted())
                .toList();
        retry(over.site());
        pausedNanos.remove(over);
        others.forEach(this::log);
    }

    private void retry(CallSite site) {
        if (hasHung(site)) {
            context.decisions().decide(new ControlEvent.HangCleared(site, true));
        }
    }

    void clear(CallSite site) {
        if (hasHung(site)) {
            context.decisions().decide(new ControlEvent.HangCleared(site, isSaving()));
        }
    }

    /** A savepoint may have been cut before a record that gives no time, so its manifest must still learn of that. */
    private boolean isSaving() {
        return state.savingUnderWay().isPresent();
    }

    private void log(HungCall call) {
        List<HungCall> blocking =
                state.hungCalls().stream().filter(each -> !each.lifted()).toList();
        if (blocking.size() >= MAX_STANDING) {
            retry(blocking.getFirst().site());
        }
        context.decisions().decide(new ControlEvent.CallHung(call));
    }

    private boolean hasHung(CallSite site) {
        return state.hungCalls().stream().anyMatch(call -> call.site().equals(site));
    }

    /** No report says that a timer has fired, so unless it is skipped it stands until other code has taken over. */
    private boolean isOver(HungCall call) {
        if (!call.site().isTimer()) {
            return sites.isPassed(call.site());
        }
        return sites.epochStatesAt(call.site())
                .allMatch(epochState -> state.findMember(epochState.owner())
                        .filter(owner -> state.hungCalls().stream()
                                .noneMatch(other -> other.site().equals(call.site())
                                        && other.build().equals(owner.code().build())))
                        .isPresent());
    }
}
