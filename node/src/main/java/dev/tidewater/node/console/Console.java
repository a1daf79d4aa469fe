package dev.tidewater.node.console;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The console's routes. The page's files say nothing about the job, so they need no token; the page asks for one. */
public final class Console {
    private static final String FILES = "/console/";
    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(html|js|css|svg)");
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml");

    private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
    private static final Map<String, String> LIBRARIES =
            Map.of("uplot.js", UPLOT + "uPlot.esm.js", "uplot.css", UPLOT + "uPlot.min.css");

    /** Keys and reasons are a stranger's text. With Trusted Types and no policy, no string can ever become markup. */
    private static final Map<String, String> CONFINEMENT = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
                    + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
                    + "require-trusted-types-for 'script'; trusted-types 'none'",
            "X-Content-Type-Options",
            "nosniff",
            "Referrer-Policy",
            "no-referrer");

    private static final Duration SAMPLES_IN_A_SCENE = Duration.ofSeconds(10);
    private static final Duration SAMPLES_IN_TRENDS = Duration.ofDays(1);

    private Console() {}

    /** @param observe asks the leader, for samples that go this far back; it may block */
    public static List<Route> routes(Function<Duration, Result<Observation>> observe) {
        SharedAnswer scene = new SharedAnswer(
                () -> Response.unlessFailed(observe.apply(SAMPLES_IN_A_SCENE), seen -> Response.ok(Scene.of(seen))));
        SharedAnswer trends = new SharedAnswer(() -> Response.unlessFailed(
                observe.apply(SAMPLES_IN_TRENDS),
                seen -> Response.ok(new Scene.Trends(seen.seconds(), seen.minutes()))));
        return List.of(
                Route.get("/", Route.Access.OPEN, _ -> file("index.html")),
                Route.get(
                        FILES + "{file}",
                        Route.Access.OPEN,
                        request -> file(request.rawPath().substring(FILES.length()))),
                Route.get("/v1/scene", Route.Access.READ, scene::answer),
                Route.get("/v1/trends", Route.Access.READ, trends::answer));
    }

    private static Response file(String name) {
        Matcher parts = FILE_NAME.matcher(name);
        try (InputStream content =
                parts.matches() ? Console.class.getResourceAsStream(LIBRARIES.getOrDefault(name, name)) : null) {
            return content == null
                    ? Response.error(HTTP_NOT_FOUND, "the console has no such file; it begins at /")
                    : Response.ok(TYPES.getOrDefault(parts.group(1), ""), content.readAllBytes())
                            .withHeaders(CONFINEMENT);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
