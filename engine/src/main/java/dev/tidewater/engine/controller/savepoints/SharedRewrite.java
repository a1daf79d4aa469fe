package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.repartition.PieceRewriter;
import dev.tidewater.engine.storage.savepoint.RewritePiece;
import dev.tidewater.engine.storage.savepoint.RewritePiece.Layers;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the workers that wait to join rewrite the pieces of one stage. Each attempt writes files under names of its own, and the first
 * result of a piece counts. Nothing is logged, so a new leader starts over.
 *
 * <p>The controller takes a piece itself while no worker helps, or once workers have failed at it. Only its own failures end the start.
 */
public final class SharedRewrite {
    /** Who may help, and who is told how far the rewrite has come. */
    public record Crew(Applicants applicants, Consumer<String> onProgress) {}

    private static final Logger LOG = LoggerFactory.getLogger(SharedRewrite.class);

    /** An attempt mostly waits for the store. */
    private static final int ATTEMPTS_PER_NODE = 4;

    private static final int FAILURES_OF_WORKERS = 3;
    private static final int FAILURES_OF_CONTROLLER = 20;
    private static final int TIMEOUTS_OF_SILENCE = 4;
    private static final int TIMEOUTS_OF_REST = 8;

    /** A piece is late after this many, and twice the time of the slowest one that has ended. */
    private static final int TIMEOUTS_UNTIL_LATE = 30;

    private final class Work {
        final RewritePiece piece;
        final Backoff backoff = new Backoff(ports.loop());
        final List<Node> nodes = new ArrayList<>();
        Optional<List<Layers>> result = Optional.empty();
        long begunNanos;
        int failuresOfWorkers;
        int failuresOfController;

        Work(RewritePiece piece) {
            this.piece = piece;
        }
    }

    private final class Node {
        /** Empty for the controller. */
        final Optional<Message.Join> worker;

        int attempts;
        long restsUntilNanos = context.nanos();

        Node(Optional<Message.Join> worker) {
            this.worker = worker;
        }
    }

    private final LeaderContext context;
    private final Ports ports;
    private final Origin origin;
    private final JobTopology layout;
    private final Crew crew;
    private final Consumer<Result<List<Layers>>> then;
    private final PieceRewriter ownRewriter;
    private final Node controller;
    private final Map<Long, Node> workersByNonce = new HashMap<>();
    private final List<Work> all = new ArrayList<>();
    private final Deque<Work> forAnybody = new ArrayDeque<>();
    private final Deque<Work> forController = new ArrayDeque<>();
    private final Set<Work> underWay = new LinkedHashSet<>();
    private long slowestNanos;
    private int done;
    private boolean over;

    SharedRewrite(
            LeaderContext context, Origin origin, JobTopology layout, Crew crew, Consumer<Result<List<Layers>>> then) {
        this.context = context;
        this.ports = context.ports();
        this.origin = origin;
        this.layout = layout;
        this.crew = crew;
        this.then = then;
        this.ownRewriter = new PieceRewriter(ports, context.settings(), context.job());
        this.controller = new Node(Optional.empty());
    }

    void start(List<RewritePiece> pieces) {
        pieces.forEach(piece -> all.add(new Work(piece)));
        forAnybody.addAll(all);
        tick();
    }

    private void tick() {
        dispatch();
        if (!over) {
            ports.loop().schedule(context.settings().heartbeatInterval(), this::tick);
        }
    }

    private void dispatch() {
        if (over) {
            return;
        }
        if (done == all.size()) {
            end(Result.ok(all.stream()
                    .flatMap(work -> work.result.orElseThrow().stream())
                    .toList()));
            return;
        }
        List<Node> helpers = crew.applicants().current().stream()
                .filter(this::mayHelp)
                .map(join -> workersByNonce.computeIfAbsent(join.nonce(), _ -> new Node(Optional.of(join))))
                .filter(node -> context.nanos() >= node.restsUntilNanos)
                .toList();
        List<Work> late = underWay.stream().filter(this::isLate).toList();
        for (int load = 0; load < ATTEMPTS_PER_NODE; load++) {
            if (controller.attempts == load && !forController.isEmpty()) {
                new Attempt(forController.remove(), controller).begin();
            }
            for (Node node : helpers.isEmpty() ? List.of(controller) : helpers) {
                if (node.attempts == load && !forAnybody.isEmpty()) {
                    new Attempt(forAnybody.remove(), node).begin();
                }
            }
        }
        late.forEach(work -> hedge(work, helpers));
        crew.onProgress()
                .accept("%s: %d of %d pieces of stage %s are done, and %d workers help"
                        .formatted(
                                Client.MOVES_STATE,
                                done,
                                all.size(),
                                all.getFirst().piece.stage(),
                                helpers.size()));
    }

    /** Other code might place keys by another hash. */
    private boolean mayHelp(Message.Join join) {
        return join.info().featureLevels().includes(layout.featureLevel())
                && (origin.build().isEmpty() || join.code().build().equals(origin.build()))
                && join.code().schema().stages().equals(origin.schema().stages());
    }

    private boolean isLate(Work work) {
        long patienceNanos = Math.max(2 * slowestNanos, TIMEOUTS_UNTIL_LATE * context.failureTimeoutNanos());
        return context.nanos() - work.begunNanos > patienceNanos * work.nodes.size();
    }

    /** A node whose disk hangs goes on answering, so only a second attempt gets past it. */
    private void hedge(Work work, List<Node> helpers) {
        List<Node> nodes = new ArrayList<>(helpers);
        nodes.add(controller);
        nodes.stream()
                .filter(node -> node.attempts == 0)
                .findFirst()
                .ifPresent(idle -> new Attempt(work, idle).begin());
    }

    private void end(Result<List<Layers>> result) {
        if (!over) {
            over = true;
            ownRewriter.close();
            then.accept(result);
        }
    }

    private final class Attempt {
        private final Work work;
        private final Node node;

        /** Random, since a deposed controller's attempts may still be uploading under the same instance. */
        private final long id = ports.random().nextLong(1L << 59);

        private final long begunNanos = context.nanos();
        private long heardNanos = begunNanos;
        private boolean hasArrived;

        Attempt(Work work, Node node) {
            this.work = work;
            this.node = node;
        }

        void begin() {
            node.attempts++;
            work.nodes.add(node);
            work.begunNanos = begunNanos;
            underWay.add(work);
            ask();
        }

        private void ask() {
            Request.Rewrite request = new Request.Rewrite(
                    node.worker.map(Message.Join::nonce).orElse(0L),
                    layout.instance(),
                    id,
                    Optional.of(work.piece).filter(_ -> !hasArrived));
            if (node.worker.isPresent()) {
                context.askApplicant(node.worker.get().info().address(), request, Response.class, this::onAnswer);
            } else {
                ownRewriter.serve(request, response -> onAnswer(Result.ok(response)));
            }
        }

        private void onAnswer(Result<Response> answer) {
            switch (answer) {
                case Result<Response> _ when over -> {}
                case Result.Ok<Response>(Response.Rewritten(boolean isDone, List<Layers> written))
                when isDone -> confirm(written);
                case Result.Ok<Response>(Response.Declined(String why)) -> fail(why);
                case Result.Ok<Response> _ -> {
                    hasArrived = true;
                    heardNanos = context.nanos();
                    ask();
                }
                case Result.Failed<Response> failed
                when failed.fault() == Result.Fault.REFUSED
                        || context.nanos() - heardNanos > TIMEOUTS_OF_SILENCE * context.failureTimeoutNanos() ->
                    fail(failed.detail());
                case Result.Failed<Response> _ ->
                    ports.loop().schedule(context.settings().heartbeatInterval(), this::ask);
            }
        }

        /** A worker's store is checked only when it is admitted, and may be another that has a copy of the savepoint. */
        private void confirm(List<Layers> written) {
            List<SstFile> files = written.stream()
                    .flatMap(layers -> layers.views().stream())
                    .map(SstView::run)
                    .toList();
            Tasks.Task<List<Layers>> check = () -> {
                for (SstFile file : files) {
                    ports.store().requireSize(file.name(), file.size());
                }
                return written;
            };
            ports.tasks().submit(Tasks.Kind.REMOTE_READ, check, result -> {
                if (result instanceof Result.Failed<List<Layers>> failed) {
                    fail(failed.detail());
                } else {
                    succeed(written);
                }
            });
        }

        private void succeed(List<Layers> written) {
            leave();
            if (work.result.isEmpty()) {
                work.result = Optional.of(written);
                underWay.remove(work);
                slowestNanos = Math.max(slowestNanos, context.nanos() - begunNanos);
                done++;
            }
            dispatch();
        }

        private void fail(String why) {
            leave();
            LOG.warn(
                    "{} could not move a piece of stage {}: {}",
                    node.worker.map(join -> "Worker " + join.info().id()).orElse("This controller"),
                    work.piece.stage(),
                    why);
            node.restsUntilNanos = context.nanos() + TIMEOUTS_OF_REST * context.failureTimeoutNanos();
            if (work.result.isPresent() || !work.nodes.isEmpty()) {
                return;
            }
            underWay.remove(work);
            if (node.worker.isPresent()) {
                work.failuresOfWorkers++;
            } else if (++work.failuresOfController == FAILURES_OF_CONTROLLER) {
                end(Result.failed(Result.Fault.UNAVAILABLE, why));
                return;
            }
            work.backoff.retry(why, () -> {
                (work.failuresOfWorkers < FAILURES_OF_WORKERS ? forAnybody : forController).addFirst(work);
                dispatch();
            });
        }

        private void leave() {
            node.attempts--;
            work.nodes.remove(node);
        }
    }
}
