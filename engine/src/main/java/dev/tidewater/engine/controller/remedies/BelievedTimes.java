package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Report;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles {@link Remedy.BelieveTime}. The leader also gives that answer itself, if a range asks about a record that another range of its
 * partition has gone by before anything followed it. That one's results are out, and all must agree on which events are late.
 */
final class BelievedTimes {
    private static final Logger LOG = LoggerFactory.getLogger(BelievedTimes.class);

    private final LeaderContext context;
    private final Sites sites;
    private final Set<CallSite> passedByOthers = new LinkedHashSet<>();

    BelievedTimes(LeaderContext context, HeartbeatTracker heartbeats) {
        this.context = context;
        this.sites = new Sites(context.state(), heartbeats);
    }

    Assessment assess(Remedy.BelieveTime belief) {
        CallSite site = belief.site();
        if (!isAvailable()) {
            return new Assessment.Refused("this needs feature level " + Feature.BELIEVED_TIMES.level()
                    + "; see 'tidewater raise-feature-level'");
        }
        if (sites.partitionOf(site).isEmpty()) {
            return new Assessment.Refused("the job has no stage " + site.stage() + " that reads " + site.partition());
        }
        if (!belief.always() && !sites.isLeapQuestionedAt(site)) {
            return new Assessment.Refused("no range asks about the time of " + site + "; see 'tidewater status'");
        }
        String which = belief.always()
                ? "For as long as the job has stage " + site.stage() + ", every leap in its event time"
                : "The time of " + site;
        return new Assessment.Possible(
                which + " moves the watermark. Windows close, and the older events that follow are late.", () -> {});
    }

    Optional<Assessment> objectionTo(Remedy.SkipRecord skip) {
        CallSite site = skip.site();
        if (!sites.isLeapQuestionedAt(site)) {
            return Optional.empty();
        }
        if (!skip.force()) {
            return Optional.of(
                    new Assessment.Refused("the time of " + site + " would still move the watermark; add --force"));
        }
        return sites.mayLeapHaveBeenPassed(site)
                ? Optional.of(
                        new Assessment.Refused(
                                "another range may have gone by the time of " + site
                                        + ", and all must agree on which events are late. Look at the status again once each range of that partition has an owner"))
                : Optional.empty();
    }

    boolean isSpent(Remedy.BelieveTime belief) {
        return belief.always() ? sites.partitionOf(belief.site()).isEmpty() : sites.isPassed(belief.site());
    }

    void onReport(Report report) {
        for (RangeStatus range : report.ranges()) {
            Sites.questionedLeapOf(range)
                    .filter(site -> sites.isPassedByAReader(range.range().partition(), site))
                    .ifPresent(passedByOthers::add);
        }
    }

    void tick() {
        for (CallSite site : passedByOthers) {
            if (isAvailable() && !isAnswered(site)) {
                String why = "A range has gone by the time of " + site + ", so the others of its partition do too.";
                LOG.warn("{}", why);
                context.decisions()
                        .decide(new ControlEvent.RemedyApplied(new AppliedRemedy(
                                context.ports().random().nextLong(),
                                context.ports().loop().wallMillis(),
                                new Remedy.BelieveTime(site, false),
                                why)));
            }
        }
        passedByOthers.clear();
    }

    private boolean isAnswered(CallSite site) {
        return context.state().remedies().hasSkipped(site)
                || context.state().remedies().standing().stream()
                        .anyMatch(applied ->
                                applied.remedy() instanceof Remedy.BelieveTime belief && belief.covers(site));
    }

    private boolean isAvailable() {
        return context.state().layout().has(Feature.BELIEVED_TIMES);
    }
}
