package dev.tidewater.engine.control.remedies;

import dev.tidewater.engine.control.log.ControlEvent;
import dev.tidewater.engine.control.log.ControlState;
import dev.tidewater.engine.control.log.LeaderContext;
import dev.tidewater.engine.control.log.Member;
import dev.tidewater.engine.control.membership.Roster;
import dev.tidewater.engine.control.membership.StuckWorkers;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.LastCall;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Remedy;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each call that a worker has given up on, so that it costs that worker and no other. The call then stands, and reaches every
 * later owner together with its range, until the job is past it or an operator asks for a {@link Remedy.RetryRecord}.
 */
public final class HungCalls {
    private static final Logger LOG = LoggerFactory.getLogger(HungCalls.class);

    /** Each has cost a restart, so this many are rare. One that is dropped to make room costs another. */
    private static final int MAX_STANDING = 256;

    private final LeaderContext context;
    private final ControlState state;
    private final Roster roster;
    private final StuckWorkers stuck;
    private final Sites sites;

    /** The deaths that have been heard of lately, by their nonces. Those that have led to a block no longer have their calls. */
    private final LinkedHashMap<Long, Optional<HungCall>> deaths = new LinkedHashMap<>();

    public HungCalls(LeaderContext context, Roster roster, StuckWorkers stuck) {
        this.context = context;
        this.state = context.state();
        this.roster = roster;
        this.stuck = stuck;
        this.sites = new Sites(state, roster);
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

    /** One death says little, since any call can be the one that meets a full heap or a kill. Two in the same call stop it. */
    public void onDied(Message.Died report) {
        LastCall last = report.call();
        Optional<HungCall> call = last.siteIn(state.layout())
                .filter(site -> !stuck.isOutOfDate(site, Optional.of(last.newestEpoch())))
                .map(site -> new HungCall(site, last.build(), last.inTimestamp(), 0, List.of(), true, last.ahead()));
        if (call.isEmpty() || deaths.containsKey(report.nonce())) {
            return;
        }
        LOG.warn(
                "A worker's last process ended in the job's code, on {}",
                call.get().site());
        boolean isSecond = deaths.containsValue(call);
        deaths.put(report.nonce(), call);
        if (deaths.size() > MAX_STANDING) {
            deaths.pollFirstEntry();
        }
        if (isSecond) {
            deaths.replaceAll((_, earlier) -> earlier.equals(call) ? Optional.empty() : earlier);
            if (state.hungCalls().stream().noneMatch(logged -> logged.covers(call.get()))) {
                log(call.get());
            }
        }
    }

    /** A range says itself that it is blocked, so these are only for partitions with a range that no worker speaks for, and for views. */
    public List<String> problems() {
        Stream<String> views = state.hungCalls().stream()
                .filter(call -> call.site().isView())
                .map(call -> "reads of one key are declined, since " + call.explain());
        Stream<String> others = state.hungCalls().stream()
                .filter(call -> !call.site().isView() && !call.ahead())
                .filter(call -> !state.remedies().isSkipping(call.site()))
                .filter(call -> sites.tenuresAt(call.site()).anyMatch(tenure -> !roster.isAlive(tenure.owner())))
                .map(call ->
                        call.explain() + ". To go on without it: " + call.site().skipCommand());
        return Stream.concat(others, views).distinct().toList();
    }

    Assessment assess(Remedy.RetryRecord retry) {
        CallSite site = retry.site();
        if (!hasHung(site)) {
            return new Assessment.Refused("no call has hung on " + site
                    + ", or it has been retried since. A call that throws is tried again without this command");
        }
        if (state.remedies().isSkipping(site)) {
            return new Assessment.Refused(site + " has been skipped");
        }
        return new Assessment.Possible(
                "The job's code is run again for " + site + ". If it hangs again, all of that worker's ranges wait for"
                        + " call-timeout, and the worker exits. All state is kept.",
                () -> clear(site));
    }

    void tick() {
        state.hungCalls().stream()
                .filter(this::isOver)
                .map(HungCall::site)
                .toList()
                .forEach(this::clear);
    }

    void clear(CallSite site) {
        if (hasHung(site)) {
            context.decisions().decide(new ControlEvent.HangCleared(site));
        }
    }

    private void log(HungCall call) {
        if (state.hungCalls().size() >= MAX_STANDING) {
            clear(state.hungCalls().getFirst().site());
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
        return sites.tenuresAt(call.site())
                .allMatch(tenure -> state.findMember(tenure.owner())
                        .filter(owner -> state.hungCalls().stream()
                                .noneMatch(other -> other.site().equals(call.site())
                                        && other.build().equals(owner.code().build())))
                        .isPresent());
    }
}
