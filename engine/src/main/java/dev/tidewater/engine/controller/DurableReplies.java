package dev.tidewater.engine.controller;

import dev.tidewater.engine.controller.log.ControlLogWriter;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.status.StatusBuilder;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.Response;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers operators without showing a decision that could still be lost. Usually an answer just waits for the control
 * log. While that is slow no client would wait long enough, so the status is the latest one that has become durable.
 */
final class DurableReplies {
    private static final long SAMPLES_MILLIS = 10_000;
    private static final long MAX_LAG_AGE_NANOS = Duration.ofSeconds(2).toNanos();

    private final LeaderContext context;
    private final ControlLogWriter decisions;
    private final StatusBuilder overview;
    private final WakeCheck wakes;
    private @Nullable Observation late;
    private long lateTakenNanos;

    /** How many observations wait to be durable, and the plan that the last of them shows. */
    private int preparing;

    private long preparedPlan;

    private long noticedPlan;
    private long durablePlan;

    DurableReplies(LeaderContext context, StatusBuilder overview) {
        this.context = context;
        this.decisions = context.decisions();
        this.overview = overview;
        this.durablePlan = context.state().plan().number();
        this.wakes = new WakeCheck(context);
    }

    void tick() {
        wakes.tick();
        long plan = context.state().plan().number();
        if (plan != noticedPlan) {
            noticedPlan = plan;
            decisions.whenDurable(() -> durablePlan = plan);
        }
        if (!decisions.isSlow()) {
            late = null;
        } else if (preparing == 0) {
            prepare();
        }
    }

    private void prepare() {
        preparing++;
        preparedPlan = context.state().plan().number();
        Observation observation = overview.observe(SAMPLES_MILLIS);
        long takenNanos = context.nanos();
        decisions.whenDurable(() -> {
            preparing--;
            lateTakenNanos = takenNanos;
            late = observation;
        });
    }

    void describe(Consumer<Response> reply) {
        if (late != null && mayAnswerAtOnce()) {
            reply.accept(new Response.Status(aged(late.status())));
        } else {
            whenDurable(new Response.Status(overview.status()), reply);
        }
    }

    void observe(long lastMillis, Consumer<Response> reply) {
        if (late != null && mayAnswerAtOnce()) {
            reply.accept(new Response.Observed(late.withStatus(aged(late.status()))));
        } else {
            whenDurable(new Response.Observed(overview.observe(lastMillis)), reply);
        }
    }

    /** A dry run promises nothing, so it need not wait for decisions. It must still not come from a leader whose decisions may never count. */
    void preview(Response response, Consumer<Response> reply) {
        if (mayAnswerAtOnce()) {
            reply.accept(response);
        } else {
            whenDurable(response, reply);
        }
    }

    /** A client replaces its routes with these, so they must not be those of a plan that could still be lost. */
    void locate(Response owners, Consumer<Response> reply) {
        if (context.state().plan().number() == durablePlan) {
            reply.accept(owners);
        } else if (decisions.isBacklogged()) {
            reply.accept(declined());
        } else {
            whenDurable(owners, reply);
        }
    }

    private Response declined() {
        return new Response.Declined("the leading controller " + decisions.delay());
    }

    private boolean mayAnswerAtOnce() {
        return decisions.obstacle().isEmpty() && !wakes.mayHaveBeenReplaced();
    }

    /** That no input was waiting some time ago does not show that none is now. */
    private JobStatus aged(JobStatus status) {
        return context.nanos() - lateTakenNanos > MAX_LAG_AGE_NANOS
                ? status.mapRanges(range -> range.lag() == 0 ? range.withUnknownLag() : range)
                : status;
    }

    /** Whoever cannot be answered in time is told what holds the answer up. */
    void whenDurable(Response response, Consumer<Response> reply) {
        Reply once = new Reply(reply);
        Runnable decline = () -> once.send(declined());
        if (decisions.obstacle().isPresent()) {
            decline.run();
            return;
        }
        if ((late != null || preparing > 0)
                && preparedPlan != context.state().plan().number()) {
            // Whoever has this answer must not be shown an earlier plan.
            prepare();
        }
        if (wakes.mayHaveBeenReplaced()) {
            decisions.whenConfirmed(() -> once.send(response));
        } else {
            decisions.whenDurable(() -> once.send(response));
        }
        if (once.to != null) {
            Duration beforeItGivesUp =
                    context.settings().failureTimeout().multipliedBy(3).dividedBy(4);
            context.ports().loop().schedule(beforeItGivesUp, decline);
        }
    }

    /** Only the first answer is sent. */
    private static final class Reply {
        private @Nullable Consumer<Response> to;

        Reply(Consumer<Response> to) {
            this.to = to;
        }

        void send(Response response) {
            if (to != null) {
                to.accept(response);
                to = null;
            }
        }
    }
}
