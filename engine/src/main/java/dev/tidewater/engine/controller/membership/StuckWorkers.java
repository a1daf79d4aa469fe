package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.problem.CallProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The workers whose engine thread does not come back, as another of their threads reports each second. Nothing is decided by it. */
public final class StuckWorkers {
    private static final Logger LOG = LoggerFactory.getLogger(StuckWorkers.class);
    private static final long FRESH_NANOS = Duration.ofSeconds(3).toNanos();

    private record Heard(Message.Stuck report, long nanos) {}

    private final LeaderContext context;
    private final Map<String, Heard> byId = new TreeMap<>();

    public StuckWorkers(LeaderContext context) {
        this.context = context;
    }

    public void onReport(Message.Stuck report) {
        if (!report.job().equals(context.topics().job())) {
            return;
        }
        Heard before = fresh().put(report.worker(), new Heard(report, context.nanos()));
        if (before == null || !before.report().site().equals(report.site())) {
            LOG.warn("{}", describe(report));
        }
    }

    public boolean isStuck(String workerId) {
        return fresh().containsKey(workerId);
    }

    public Stream<CallSite> sites() {
        return fresh().values().stream()
                .map(Heard::report)
                .filter(report -> !isOutOfDate(report))
                .flatMap(report -> report.site().stream());
    }

    public List<Problem> problems() {
        return fresh().values().stream().map(heard -> describe(heard.report())).toList();
    }

    private Problem describe(Message.Stuck report) {
        String id = report.worker();
        if (report.site().isEmpty()) {
            return WorkerProblem.WORKER_STUCK.of(
                    id, id + " is stuck at " + report.frame() + ". Its log has the stack; restart it if this goes on");
        }
        CallSite site = report.site().get();
        if (isOutOfDate(report)) {
            return WorkerProblem.WORKER_STUCK.of(
                    id,
                    id + " is stuck in the job's code at " + report.frame() + ", on a record of " + site.partition()
                            + " from before that was reset. Restart " + id);
        }
        String stuck = id + " is stuck in the job's code on " + site + ", at " + report.frame() + ". ";
        if (site.isView()) {
            return CallProblem.CALL_SLOW.of(
                    id, stuck + "If that outlasts call-timeout, " + id + " exits and reads of that key are declined");
        }
        if (context.state().remedies().hasSkipped(site)) {
            return WorkerProblem.WORKER_STUCK.of(
                    id,
                    stuck + "That has been skipped, so restart " + id + ", or wait until it exits after call-timeout");
        }
        String wayOut = "If the call outlasts call-timeout, " + id
                + " exits and only that range is blocked. To go on without it: " + site.skipCommand();
        return CallProblem.CALL_SLOW.of(id, stuck + wayOut).withRemedy(site.skipCommand());
    }

    private boolean isOutOfDate(Message.Stuck report) {
        return report.site()
                .filter(site -> isOutOfDate(site, report.newestEpoch()))
                .isPresent();
    }

    /** Whether its offset may by now be that of another record, which must be neither skipped nor blocked on that worker's word. */
    public boolean isOutOfDate(CallSite site, Optional<Epoch> newestEpoch) {
        if (site.isTimer() || newestEpoch.isEmpty()) {
            return false;
        }
        Epoch newest = newestEpoch.get();
        return context.state().layout().inputs().stream()
                .filter(input -> input.stage().equals(site.stage()))
                .anyMatch(input ->
                        input.state().hasBeenResetSince(site.partition().index(), newest));
    }

    private Map<String, Heard> fresh() {
        byId.values().removeIf(heard -> context.nanos() - heard.nanos() > FRESH_NANOS);
        return byId;
    }
}
