package dev.tidewater.node.http;

import static dev.tidewater.node.http.Response.unlessFailed;
import static dev.tidewater.node.http.Route.Access.OPEN;
import static dev.tidewater.node.http.Route.Access.OPERATE;
import static dev.tidewater.node.http.Route.Access.READ;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.node.document.AcceptLoss;
import dev.tidewater.node.document.AcceptStore;
import dev.tidewater.node.document.BelieveTime;
import dev.tidewater.node.document.Capacity;
import dev.tidewater.node.document.FollowInput;
import dev.tidewater.node.document.KeyPath;
import dev.tidewater.node.document.OrderJoin;
import dev.tidewater.node.document.Planned;
import dev.tidewater.node.document.Preview;
import dev.tidewater.node.document.RaiseFeatureLevel;
import dev.tidewater.node.document.RejectSchema;
import dev.tidewater.node.document.RemedyRequest;
import dev.tidewater.node.document.RemedyResult;
import dev.tidewater.node.document.Repartition;
import dev.tidewater.node.document.ReplaceJournal;
import dev.tidewater.node.document.Rescale;
import dev.tidewater.node.document.ResetInput;
import dev.tidewater.node.document.ResumeOutput;
import dev.tidewater.node.document.RetryRecord;
import dev.tidewater.node.document.SkipRecord;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.document.WorkerGone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads, the status and commands. Only an owner's word that a key is absent is a 404. */
final class JobRoutes {
    static final String READY = "/v1/ready";

    private final JobAccess job;
    private final String bootstrap;
    private final String ownUrl;

    JobRoutes(JobAccess job, String bootstrap, String ownUrl) {
        this.job = job;
        this.bootstrap = bootstrap;
        this.ownUrl = ownUrl;
    }

    List<Route> routes() {
        return List.of(
                Route.get(KeyPath.PREFIX + "{key}", READ, this::read),
                Route.get("/v1/status", READ, _ -> status()),
                Route.get("/v1/capacity", READ, _ -> unlessFailed(job.status(), it -> Response.ok(Capacity.of(it)))),
                Route.get(READY, OPEN, _ -> readiness()),
                Route.post(SkipRecord.PATH, OPERATE, request -> remedy(request.bodyAs(SkipRecord.class))),
                Route.post(RetryRecord.PATH, OPERATE, request -> remedy(request.bodyAs(RetryRecord.class))),
                Route.post(BelieveTime.PATH, OPERATE, request -> remedy(request.bodyAs(BelieveTime.class))),
                Route.post(RejectSchema.PATH, OPERATE, request -> remedy(request.bodyAs(RejectSchema.class))),
                Route.post(OrderJoin.PATH, OPERATE, request -> remedy(request.bodyAs(OrderJoin.class))),
                Route.post(AcceptLoss.PATH, OPERATE, request -> remedy(request.bodyAs(AcceptLoss.class))),
                Route.post(RaiseFeatureLevel.PATH, OPERATE, request -> remedy(request.bodyAs(RaiseFeatureLevel.class))),
                Route.post(WorkerGone.PATH, OPERATE, request -> remedy(request.bodyAs(WorkerGone.class))),
                Route.post(AcceptStore.PATH, OPERATE, request -> remedy(request.bodyAs(AcceptStore.class))),
                Route.post(ReplaceJournal.PATH, OPERATE, request -> remedy(request.bodyAs(ReplaceJournal.class))),
                Route.post(ResumeOutput.PATH, OPERATE, request -> remedy(request.bodyAs(ResumeOutput.class))),
                Route.post(FollowInput.PATH, OPERATE, request -> remedy(request.bodyAs(FollowInput.class))),
                Route.post(ResetInput.PATH, OPERATE, request -> remedy(request.bodyAs(ResetInput.class))),
                Route.post("/v1/rescale", OPERATE, this::rescale),
                Route.post("/v1/repartition", OPERATE, this::repartition));
    }

    private Response read(Request request) {
        byte[] key = KeyPath.keyIn(request.rawPath());
        if (key.length == 0) {
            return Response.error(HTTP_BAD_REQUEST, "name a key after " + KeyPath.PREFIX);
        }
        // stale=true answers at once, without confirming the owner. Off by default, since a fenced owner then shows
        // the past. Turn it on where an older answer does no harm. The time that it saves was not measured. See
        // journal/decisions/reads.md.
        boolean allowStale = request.isSet("stale");
        return unlessFailed(
                job.keyOf(key, request.isSet("typed")),
                bytes -> unlessFailed(job.read(bytes, key, allowStale, request.room()), JobRoutes::view));
    }

    private static Response view(ReadAnswer answer) {
        Map<String, String> position = new HashMap<>();
        position.put("Tidewater-Epoch", Long.toString(answer.epoch().number()));
        position.put("Tidewater-Offset", Long.toString(PreloadOffsets.shown(answer.offset())));
        answer.partition().ifPresent(partition -> position.put("Tidewater-Partition", partition.toString()));
        return answer.view()
                .map(view -> new Response(HTTP_OK, position, view))
                .orElseGet(() -> Response.error(HTTP_NOT_FOUND, "the job has no state for this key")
                        .withHeaders(position));
    }

    private Response status() {
        return unlessFailed(
                job.status(), status -> Response.ok(Status.of(status, System.currentTimeMillis(), bootstrap, ownUrl)));
    }

    private Response readiness() {
        return job.isWarm()
                ? new Response(HTTP_OK, Map.of(), "{}".getBytes(UTF_8))
                : Response.error(
                        HTTP_UNAVAILABLE,
                        "this worker is warming up or has not joined the job, or this controller has not yet read the control log, or has other code than the job; its log says which");
    }

    private Response rescale(Request request) {
        Rescale body = request.bodyAs(Rescale.class);
        return command(body.toCommand(), body.dryRun().orElse(false));
    }

    private Response repartition(Request request) {
        Repartition body = request.bodyAs(Repartition.class);
        return command(body.toCommand(), body.dryRun().orElse(false));
    }

    private Response remedy(RemedyRequest body) {
        return unlessFailed(
                job.remedy(body.toRemedy(), body.confirm().orElse(false)), answer -> switch (answer.kind()) {
                    case REFUSED -> Response.error(HTTP_CONFLICT, answer.text());
                    case UNCONFIRMED -> Response.ok(new RemedyResult(false, answer.text()));
                    case APPLIED -> Response.ok(new RemedyResult(true, answer.text()));
                });
    }

    private Response command(Command command, boolean dryRun) {
        return unlessFailed(dryRun ? job.preview(command) : job.command(command), verdict -> switch (verdict) {
            case Verdict.Planned plan ->
                Response.ok(new Planned(plan.plan(), plan.movedRanges(), plan.movedBytes(), plan.missingWorkers()));
            case Verdict.Foreseen plan -> Response.ok(Preview.of(plan));
            case Verdict.Refused refused -> Response.error(HTTP_CONFLICT, refused.reason());
        });
    }
}
