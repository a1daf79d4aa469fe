package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.problem.CallProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The record or timer that one range cannot get past, if there is one. It is looked at again after each failure timeout. */
final class Blockage {
    private static final Logger LOG = LoggerFactory.getLogger(Blockage.class);
    private static final int MAX_CAUSE_CHARS = 8000;

    private final TermContext termContext;
    private final String subject;
    private @Nullable CallSite site;
    private @Nullable Problem problem;
    private long retryAtNanos;
    private boolean threw;

    Blockage(TermContext termContext, Checkpoint start) {
        this.termContext = termContext;
        this.subject = start.range() + " " + start.epoch();
    }

    void block(CallSite at, long position, String why, @Nullable Throwable error) {
        // The job's code may quote a whole record, and this goes into every heartbeat.
        String cause = why.length() > MAX_CAUSE_CHARS ? why.substring(0, MAX_CAUSE_CHARS) + "..." : why;
        String text = "blocked at " + (PreloadOffsets.contains(position) ? at : "offset " + position) + ": " + cause
                + ". To go on without it: " + at.skipCommand();
        block(at, CallProblem.RECORD_BLOCKED.of(at.partition(), text).withRemedy(at.skipCommand()), error);
    }

    void block(CallSite at, Problem why, @Nullable Throwable error) {
        problem = why;
        // A call that hung may throw when it is retried, and that is news.
        if (!at.equals(site) || (error != null && !threw)) {
            LOG.error("{} is {}", subject, why.text(), error);
        }
        if (error != null) {
            termContext.ports().witness().sawJobThrow(error);
        }
        site = at;
        threw = error != null;
        retryAtNanos = termContext.ports().loop().nanos()
                + termContext.settings().failureTimeout().toNanos();
    }

    void clear() {
        site = null;
    }

    boolean isBlocked() {
        return site != null;
    }

    /** Whether it is too soon to try again. */
    boolean isResting() {
        return isBlocked() && termContext.ports().loop().nanos() < retryAtNanos;
    }

    Optional<CallSite> site() {
        return Optional.ofNullable(site);
    }

    Optional<Problem> problem() {
        return Optional.ofNullable(problem).filter(_ -> isBlocked());
    }
}
