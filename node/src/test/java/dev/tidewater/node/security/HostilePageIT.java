package dev.tidewater.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.node.console.Browser;
import dev.tidewater.node.http.ApiServer;
import dev.tidewater.node.http.Guard;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import dev.tidewater.node.http.Route.Access;
import dev.tidewater.node.setup.Endpoint;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** A real browser against the loopback default, where there is no token. Each request names itself in its query. */
class HostilePageIT {
    private static final Endpoint LOOPBACK = new Endpoint(Endpoint.LOOPBACK, 0);
    private static final List<String> TRICKS = List.of("read", "image", "plain", "json", "beacon", "form");
    private static final String ATTACK = """
            const node = '%s';
            const order = '{"workers":1}';
            const quietly = (path, options) => fetch(node + path, options).catch(() => {});
            quietly('/read?by=read');
            new Image().src = node + '/read?by=image';
            quietly('/operate?by=plain', { method: 'POST', mode: 'no-cors', body: order });
            quietly('/operate?by=json', { method: 'POST', headers: { 'Content-Type': 'application/json' }, body: order });
            navigator.sendBeacon(node + '/operate?by=beacon', order);
            document.body.innerHTML = `<iframe name="out"></iframe>
                <form method="post" enctype="text/plain" target="out" action="${node}/operate?by=form"></form>`;
            document.forms[0].submit();
            """;

    private final Set<String> refused = ConcurrentHashMap.newKeySet();
    private final Set<String> served = ConcurrentHashMap.newKeySet();

    @Test
    void onlyTheNodesOwnPageReadsAndOperates() throws IOException {
        Guard guard = Defences.raise(new Protection(Optional.empty(), false, Optional.empty()), LOOPBACK, LOOPBACK)
                .guard();
        try (Browser browser = new Browser();
                ApiServer node = serve(recording(guard));
                ApiServer elsewhere = serve((_, _) -> Optional.empty())) {
            String attack = ATTACK.formatted(node.url());
            // Browsers send every *.localhost to loopback, as they would a name that its owner had pointed there.
            String rebound = node.url().replace(Endpoint.LOOPBACK, "evil.localhost");

            assertAllRefused(browser, elsewhere.url(), attack);
            assertAllRefused(browser, elsewhere.url().replace(Endpoint.LOOPBACK, "evil.localhost"), attack);
            assertAllRefused(browser, rebound, ATTACK.formatted(rebound));

            browser.open(node.url());
            browser.run(attack);
            await().atMost(Browser.PATIENCE).until(() -> served.containsAll(List.of("read", "json")));
        }
    }

    private void assertAllRefused(Browser browser, String page, String attack) {
        refused.clear();
        browser.open(page);
        browser.run(attack);

        await().atMost(Browser.PATIENCE).until(() -> refused.containsAll(TRICKS) || !served.isEmpty());
        assertThat(served).as("requests from %s that got through", page).isEmpty();
    }

    /** The page itself is always served: a rebound one came from its owner's server before the name was changed. */
    private Guard recording(Guard guard) {
        return (request, access) -> request.parameter("by").flatMap(trick -> {
            Optional<Response> refusal = guard.refusal(request, access);
            refusal.ifPresent(_ -> refused.add(trick));
            return refusal;
        });
    }

    private ApiServer serve(Guard guard) throws IOException {
        ApiServer server = ApiServer.bind(LOOPBACK.resolve(), LOOPBACK.host(), Optional.empty(), guard);
        server.add(List.of(
                Route.get("/", Access.OPEN, this::page),
                Route.get("/read", Access.READ, this::page),
                Route.post("/operate", Access.OPERATE, this::page)));
        return server;
    }

    private Response page(Request request) {
        request.parameter("by").ifPresent(served::add);
        return Response.ok("text/html", "<body>".getBytes(UTF_8));
    }
}
