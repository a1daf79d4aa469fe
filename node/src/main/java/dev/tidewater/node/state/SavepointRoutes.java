package dev.tidewater.node.state;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.tidewater.api.Job;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Request.AbandonSave;
import dev.tidewater.engine.protocol.Request.DescribeSaves;
import dev.tidewater.engine.protocol.Response.Saves;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.node.document.SavepointInfo;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Savepoints over HTTP. The controller knows those that are under way or have failed, and the store knows the rest. */
public final class SavepointRoutes {
    private static final String EXPORTS = "/v1/exports";
    private static final int LONGEST_LABEL = 200;

    private interface Handler {
        Response answer(Request request) throws IOException;
    }

    private final Job job;
    private final EngineAccess engine;
    private final StoredSavepoints stored;

    public SavepointRoutes(Job job, EngineAccess engine, ObjectStore store) {
        this.job = job;
        this.engine = engine;
        this.stored = new StoredSavepoints(store);
    }

    /** An export is all of a job's state, and perhaps another job's, so it takes more than the right to read by key. */
    public List<Route> routes() {
        String one = SavepointInfo.PATH + "/{id}";
        return List.of(
                route("POST", SavepointInfo.PATH, Route.Access.OPERATE, this::take),
                route("GET", SavepointInfo.PATH, Route.Access.READ, _ -> list()),
                route("GET", one, Route.Access.READ, request -> find(idIn(request))),
                route("DELETE", one, Route.Access.OPERATE, this::delete),
                route("POST", SavepointInfo.DETACH_PATH + "/{id}", Route.Access.OPERATE, this::detach),
                route("GET", EXPORTS + "/{id}", Route.Access.OPERATE, this::export));
    }

    private Response take(Request request) {
        SavepointInfo.Order order = request.body().length == 0
                ? new SavepointInfo.Order(Optional.empty(), Optional.empty())
                : request.bodyAs(SavepointInfo.Order.class);
        String label = order.label().orElse("");
        if (label.length() > LONGEST_LABEL) {
            throw new IllegalArgumentException("a label may have " + LONGEST_LABEL + " characters at most");
        }
        return Response.unlessFailed(
                engine.save(label, order.stop().orElse(false)),
                saves -> saves.refusal()
                        .map(why -> Response.error(HTTP_CONFLICT, why))
                        .orElseGet(
                                () -> Response.ok(describe(saves, saves.latest().getFirst()))));
    }

    /** The controller is asked first, so that one which it calls done is in the store by the time that is asked. */
    private Response list() throws IOException {
        Result<Saves> saves = engine.saves(new DescribeSaves());
        Map<String, SavepointInfo> byId = new LinkedHashMap<>();
        stored.list().forEach(info -> byId.put(info.id(), info));
        return Response.unlessFailed(saves, latest -> {
            notInStore(latest).forEach(info -> byId.put(info.id(), info));
            return Response.ok(new SavepointInfo.All(List.copyOf(byId.values())));
        });
    }

    private Response find(SavepointId id) throws IOException {
        Result<Saves> saves = engine.saves(new DescribeSaves());
        Optional<SavepointInfo> inStore = stored.find(id);
        return Response.unlessFailed(
                saves,
                latest -> notInStore(latest.only(id))
                        .findFirst()
                        .or(() -> inStore)
                        .map(Response::ok)
                        .orElseGet(() -> Response.error(HTTP_NOT_FOUND, StoredSavepoints.unknown(id))));
    }

    private Response delete(Request request) throws IOException {
        SavepointId id = idIn(request);
        Result<Saves> answer = engine.saves(new AbandonSave(id));
        if (answer instanceof Result.Ok<Saves>(Saves saves)
                && notInStore(saves.only(id)).findAny().isEmpty()) {
            if (stored.find(id).isEmpty()) {
                return Response.error(
                        HTTP_NOT_FOUND, request.isSet("force") ? stored.giveUp(id) : StoredSavepoints.unknown(id));
            }
            // Off by default. The option --force in SavepointCommand says what force gains, why it is off and when to
            // turn it on. See journal/bugs/bug-Q7-untrue-answers-about-deleted-savepoints.md.
            stored.delete(id, request.isSet("force"));
        }
        return Response.unlessFailed(
                answer,
                saves -> saves.refusal()
                        .map(why -> Response.error(HTTP_CONFLICT, why))
                        .orElseGet(() -> Response.ok(new SavepointInfo.Deleted(id.text()))));
    }

    private Response detach(Request request) throws IOException {
        SavepointId id = idIn(request);
        return stored.find(id).isEmpty()
                ? Response.error(HTTP_NOT_FOUND, StoredSavepoints.unknown(id))
                : Response.ok(stored.detach(id));
    }

    private Response export(Request request) throws IOException {
        SavepointId id = idIn(request);
        Excerpt excerpt = new Excerpt(request.parameter("stage"), request.parameter("name"));
        return stored.find(id).isEmpty()
                ? Response.error(HTTP_NOT_FOUND, StoredSavepoints.unknown(id))
                : Response.streamed("application/jsonl", stored.export(id, Optional.of(job), excerpt)::writeTo);
    }

    private static Stream<SavepointInfo> notInStore(Saves saves) {
        return saves.latest().stream()
                .filter(status -> status.phase() != SaveStatus.Phase.DONE)
                .map(status -> describe(saves, status));
    }

    private static SavepointInfo describe(Saves saves, SaveStatus status) {
        return new SavepointInfo(
                status.id().text(),
                status.phase() == SaveStatus.Phase.DONE
                        ? "complete"
                        : status.phase().name().toLowerCase(Locale.ROOT),
                Optional.of(saves.job()),
                status.label(),
                Optional.of(Instant.ofEpochMilli(status.startedMillis()).toString()),
                status.bytesLeft(),
                List.of(),
                Optional.of(status.problem()).filter(problem -> !problem.isEmpty()));
    }

    private static SavepointId idIn(Request request) {
        return new SavepointId(request.rawPath().split("/", 4)[3]);
    }

    private static Route route(String method, String path, Route.Access access, Handler handler) {
        return new Route(method, path, access, request -> {
            try {
                return handler.answer(request);
            } catch (ProblemException e) {
                return Response.error(HTTP_CONFLICT, String.valueOf(e.getMessage()));
            } catch (IOException e) {
                return Response.error(HTTP_UNAVAILABLE, "the store does not answer: " + e.getMessage());
            }
        });
    }
}
