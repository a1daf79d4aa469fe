package dev.tidewater.node.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.KeyPath;
import dev.tidewater.node.document.Planned;
import dev.tidewater.node.document.Repartition;
import dev.tidewater.node.document.Rescale;
import dev.tidewater.node.document.Status;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** What each path does. Only an owner's word that a key is absent is a 404; every doubt is a 503. */
final class Routes {
    private final JobAccess job;
    private final String bootstrap;
    private final String ownUrl;

    Routes(JobAccess job, String bootstrap, String ownUrl) {
        this.job = job;
        this.bootstrap = bootstrap;
        this.ownUrl = ownUrl;
    }

    Response answer(String method, URI uri, byte[] body) {
        String path = uri.getRawPath();
        try {
            return switch (path.startsWith(KeyPath.PREFIX) ? KeyPath.PREFIX : path) {
                case KeyPath.PREFIX -> only("GET", method, () -> read(KeyPath.keyIn(path), allowsStale(uri)));
                case "/v1/status" -> only("GET", method, this::status);
                case "/v1/ready" -> only("GET", method, this::readiness);
                case "/v1/rescale" ->
                    only(
                            "POST",
                            method,
                            () -> command(Json.read(body, Rescale.class).toCommand()));
                case "/v1/repartition" ->
                    only(
                            "POST",
                            method,
                            () -> command(Json.read(body, Repartition.class).toCommand()));
                default -> Response.error(HTTP_NOT_FOUND, "there is nothing at " + path + "; try /v1/status");
            };
        } catch (IllegalArgumentException e) {
            return Response.error(HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
        }
    }

    private static Response only(String allowed, String method, Supplier<Response> route) {
        return method.equals(allowed)
                ? route.get()
                : Response.error(HTTP_BAD_METHOD, "use " + allowed + " here").withHeaders(Map.of("Allow", allowed));
    }

    private static boolean allowsStale(URI uri) {
        String query = uri.getQuery();
        return query != null && List.of(query.split("&", -1)).contains("stale=true");
    }

    private Response read(byte[] key, boolean allowStale) {
        if (key.length == 0) {
            return Response.error(HTTP_BAD_REQUEST, "name a key after " + KeyPath.PREFIX);
        }
        return unlessFailed(job.read(key, allowStale), Routes::view);
    }

    private static Response view(ReadAnswer answer) {
        Map<String, String> position = Map.of(
                "Tidewater-Epoch", Long.toString(answer.epoch().number()),
                "Tidewater-Offset", Long.toString(answer.offset()));
        return answer.view()
                .map(view -> new Response(HTTP_OK, position, view))
                .orElseGet(() -> Response.error(HTTP_NOT_FOUND, "the job has no state for this key")
                        .withHeaders(position));
    }

    private Response status() {
        return unlessFailed(job.status(), status -> Response.ok(Status.of(status, bootstrap, ownUrl)));
    }

    private Response readiness() {
        return job.isWarm()
                ? new Response(HTTP_OK, Map.of(), "{}".getBytes(UTF_8))
                : Response.error(
                        HTTP_UNAVAILABLE, "this worker is still warming up; a move to it now would be felt more");
    }

    private Response command(Command command) {
        return unlessFailed(job.command(command), verdict -> switch (verdict) {
            case Verdict.Planned plan -> Response.ok(new Planned(plan.plan(), plan.movedRanges(), plan.movedBytes()));
            case Verdict.Refused refused -> Response.error(HTTP_CONFLICT, refused.reason());
        });
    }

    private static <T> Response unlessFailed(Result<T> result, Function<T, Response> then) {
        return switch (result) {
            case Result.Ok<T> ok -> then.apply(ok.value());
            case Result.Failed<T> failed -> Response.error(HTTP_UNAVAILABLE, failed.detail());
        };
    }
}
