package dev.tidewater.engine.repartition;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.savepoint.RewritePiece;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One node's attempts at pieces. It answers a question about one when that ends, or else after a heartbeat's interval. It remembers every
 * attempt, so a request that arrives twice writes no file twice.
 */
public final class PieceRewriter {
    private static final Response UNDER_WAY = new Response.Rewritten(false, List.of());

    private static final class Attempt {
        Response answer = UNDER_WAY;
        Consumer<Response> asker = _ -> {};

        void reply() {
            Consumer<Response> waiting = asker;
            asker = _ -> {};
            waiting.accept(answer);
        }
    }

    private final Ports ports;
    private final Settings settings;
    private final Job job;
    private final Map<Long, Attempt> attempts = new HashMap<>();
    private volatile boolean closed;

    public PieceRewriter(Ports ports, Settings settings, Job job) {
        this.ports = ports;
        this.settings = settings;
        this.job = job;
    }

    public void serve(Request.Rewrite request, Consumer<Response> reply) {
        Attempt attempt = attempts.computeIfAbsent(request.attempt(), _ -> begin(request));
        attempt.asker = reply;
        if (attempt.answer.equals(UNDER_WAY)) {
            ports.loop().schedule(settings.heartbeatInterval(), attempt::reply);
        } else {
            attempt.reply();
        }
    }

    /** Stops the attempts that still run, which then delete their scratch files. */
    public void close() {
        closed = true;
    }

    private Attempt begin(Request.Rewrite request) {
        Attempt attempt = new Attempt();
        Optional<Stage<?, ?>> stage = request.piece()
                .flatMap(piece -> job.stages().stream()
                        .filter(each -> each.name().equals(piece.stage()))
                        .findFirst());
        if (stage.isEmpty()) {
            attempt.answer = new Response.Declined("it does not know that piece, or its stage");
            return attempt;
        }
        // The files are named as those of a term that has ended, so the collector deletes each once no range has it.
        AtomicLong lastFile = new AtomicLong(request.attempt());
        StateRepartitioner repartitioner = new StateRepartitioner(
                ports,
                settings,
                stage.get().partitioner(),
                request.piece().orElseThrow(),
                () -> new SstName(request.instance(), new Term(0), lastFile.incrementAndGet()).toString(),
                () -> closed);
        ports.tasks().submit(Tasks.Kind.UPKEEP, repartitioner::rewrite, result -> {
            attempt.answer = switch (result) {
                case Result.Ok<List<RewritePiece.Layers>>(var written) -> new Response.Rewritten(true, written);
                case Result.Failed<List<RewritePiece.Layers>> failed -> new Response.Declined(failed.detail());
            };
            attempt.reply();
        });
        return attempt;
    }
}
