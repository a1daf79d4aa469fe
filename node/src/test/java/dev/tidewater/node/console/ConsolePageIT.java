package dev.tidewater.node.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.Result;
import dev.tidewater.node.document.Preview;
import dev.tidewater.node.document.SavepointInfo;
import dev.tidewater.node.http.ApiServer;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The page in a real browser, served by the real routes, about a job that is imagined. MonitoringIT has a real one. */
class ConsolePageIT {
    private static final String MARKUP = "<img src=x onerror=\"document.title='owned'\">";

    private static Browser browser;

    private ApiServer server;
    private volatile Optional<ImaginedJob> job = Optional.of(new ImaginedJob(8, 5, 0.5, Optional.empty()));
    private volatile boolean guarded;

    @BeforeAll
    static void startBrowser() {
        browser = new Browser();
    }

    @AfterAll
    static void stopBrowser() {
        if (browser != null) {
            browser.close();
        }
    }

    @BeforeEach
    void serve() throws IOException {
        server = ApiServer.bind(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                "127.0.0.1",
                Optional.empty(),
                this::refusal);
        server.add(Console.routes(samples -> job.map(it -> Result.ok(it.observe(samples)))
                .orElseGet(() -> Result.failed(Result.Fault.UNAVAILABLE, "no controller leads"))));
        server.add(List.of(Route.post(
                "/v1/rescale", Route.Access.OPERATE, _ -> Response.ok(new Preview(9, 1, 0, 0, List.of(), List.of())))));
        SavepointInfo nightly = new SavepointInfo(
                "sp-1",
                "complete",
                Optional.empty(),
                "nightly",
                Optional.of("2027-01-04T16:02:07Z"),
                2048,
                List.of(),
                Optional.empty());
        server.add(List.of(Route.get(
                SavepointInfo.PATH, Route.Access.READ, _ -> Response.ok(new SavepointInfo.All(List.of(nightly))))));
    }

    @AfterEach
    void stopServing() {
        server.close();
    }

    @Test
    void aRangeFillsFromTheBottomAsItsBytesLand() {
        job = Optional.of(new ImaginedJob(1, 1, 0.25, Optional.empty()));
        browser.open(server.url());
        await().atMost(Browser.PATIENCE)
                .untilAsserted(() -> assertThat(waterLevel()).isBetween(0.15, 0.35));

        job = Optional.of(new ImaginedJob(1, 1, 0.75, Optional.empty()));
        await().atMost(Browser.PATIENCE)
                .untilAsserted(() -> assertThat(waterLevel()).isBetween(0.55, 0.95));
        assertThat(browser.complaints()).isEmpty();
    }

    @Test
    void aThousandWorkersFitOnOneScreenInAPageOfAFewHundredElements() throws IOException {
        job = Optional.of(new ImaginedJob(1000, 4, 0.5, Optional.empty()));
        browser.open(server.url());
        browser.awaitText("#summary", "1,000 workers", "4,000 ranges");
        browser.takeScreenshot("thousand-workers");

        assertThat(browser.find("#map").getSize().height).isLessThan(600);
        assertThat((Long) browser.run("return document.querySelectorAll('*').length"))
                .isLessThan(500);
        browser.type("#filter", "p3997");
        browser.awaitText("#workers", "w1000");
        browser.awaitText("#worker-ranges", "p3996", "p3999");
        assertThat(browser.complaints()).isEmpty();
    }

    @Test
    void keysAndReasonsAreShownAsTextWhateverTheyHold() throws IOException {
        job = Optional.of(new ImaginedJob(8, 5, 0.5, Optional.of(MARKUP)));
        browser.open(server.url());

        List.of("#problems", "#hot-keys", "#blocked", "#rejects").forEach(panel -> browser.awaitText(panel, MARKUP));
        browser.takeScreenshot("troubles");
        assertThat(browser.run("return document.querySelectorAll('main img').length"))
                .isEqualTo(0L);
        assertThat(browser.complaints()).isEmpty();
    }

    @Test
    void itOpensOnTheJobsInputsAndStagesAndListsExceptionsAndSavepoints() {
        job = Optional.of(
                new ImaginedJob(8, 5, 0.5, Optional.of("the function threw java.lang.ArithmeticException: / by zero")));
        browser.open(server.url());

        browser.awaitText("#throughput", "3k");
        browser.awaitText("#latency", "210 ms", "median 130 ms");
        browser.awaitText("#graph", "1 blocked or stalled", "3k", "7 min behind", "42%", "60 ms");
        browser.awaitText("#exceptions", "java.lang.ArithmeticException: / by zero p0 1 1");
        browser.awaitText("#savepoints", "sp-1 (nightly)", "complete", "2 KiB");
        assertThat(browser.complaints()).isEmpty();
    }

    @Test
    void onlyAJobWithEventTimeShowsItsWatermarkAndLateEvents() {
        browser.open(server.url());
        browser.awaitText("#health", "Running");
        assertThat(browser.find("#stages").isDisplayed()).isFalse();

        job = Optional.of(new ImaginedJob(13, 5, 0.5, Optional.of("trouble")));
        browser.awaitText("#stages", "7 min behind", "(partition 0 of in) 13 ");
        assertThat(browser.complaints()).isEmpty();
    }

    @Test
    void thePageCannotReachAnotherOrigin() {
        browser.open(server.url());
        browser.awaitText("#health", "Running");
        browser.run("fetch('http://127.0.0.1:9/').catch(() => {})");

        await().atMost(Browser.PATIENCE)
                .until(browser::complaints, all -> all.stream().anyMatch(line -> line.contains("connect-src")));
    }

    @Test
    void itAsksForATokenToReadAndForAnotherToOperate() throws IOException {
        guarded = true;
        browser.open(server.url());
        browser.awaitText("#token", "read.token");
        browser.takeScreenshot("token");
        browser.type("#token-text", "reader\n");
        browser.awaitText("#summary", "8 workers");

        browser.type("#rescale-workers", "9\n");
        browser.awaitText("#token", "may only read");
        browser.type("#token-text", "operator\n");
        browser.awaitText("#preview", "1 worker has yet to join");
    }

    @Test
    void oldFiguresAreMarkedWhileNoControllerAnswers() {
        Optional<ImaginedJob> running = job;
        browser.open(server.url());
        browser.awaitText("#health", "Running");

        job = Optional.empty();
        browser.awaitText("#problems", "no controller leads", "What you see is from");
        job = running;
        browser.awaitText("#health", "Running");
        assertThat(browser.find("#problems").isDisplayed()).isFalse();
    }

    @Test
    void itServesNoFileButThePages() throws IOException {
        for (String name : List.of("Console.class", "../console/main.js", "%2e%2e/Main.class", "/main.js", "none.js")) {
            var connection = (HttpURLConnection)
                    URI.create(server.url() + "/console/" + name).toURL().openConnection();
            assertThat(connection.getResponseCode()).as(name).isEqualTo(404);
        }
    }

    /** Goes up the middle of the map, which has one range: past the tile's margin, through water, to the empty well. */
    private static double waterLevel() {
        Object level = browser.run("""
                const canvas = document.querySelector('#map canvas');
                const copy = new OffscreenCanvas(1, canvas.height).getContext('2d');
                copy.drawImage(canvas, -Math.floor(canvas.width / 2), 0);
                const column = copy.getImageData(0, 0, 1, canvas.height).data;
                const greens = column.filter((_, index) => index % 4 === 1);
                const water = greens.filter((green) => green > 80).length;
                const well = greens.filter((green) => green > 0 && green < 25).length;
                return greens.findLastIndex((green) => green > 80) > greens.findLastIndex((green) => green < 25)
                    ? water / (water + well) : -1;
                """);
        return ((Number) level).doubleValue();
    }

    private Optional<Response> refusal(Request request, Route.Access access) {
        String shown = request.header("Authorization").orElse("");
        if (!guarded || access == Route.Access.OPEN || shown.equals("Bearer operator")) {
            return Optional.empty();
        }
        if (!shown.equals("Bearer reader")) {
            return Optional.of(Response.error(401, "show a token"));
        }
        return Optional.of(Response.error(403, "it may only read")).filter(_ -> access == Route.Access.OPERATE);
    }
}
