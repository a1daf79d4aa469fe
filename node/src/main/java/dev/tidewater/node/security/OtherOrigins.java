package dev.tidewater.node.security;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNSUPPORTED_TYPE;

import dev.tidewater.node.http.Guard;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps out web pages that the node did not serve. Loopback is no defence against them, because the operator's browser is
 * on it too. Each check stops one way in that the others miss:
 *
 * <ul>
 *   <li>{@code Host}: a page whose own name has been pointed at the node is, to the browser, of the node's origin.
 *   <li>{@code Origin}: a script or a form on another site.
 *   <li>{@code Sec-Fetch-Site}: an image or a script tag, which sends no origin but learns whether a key exists.
 *   <li>{@code Content-Type}: a form in a browser that sends neither header. No form can send JSON, and a script needs a
 *       preflight's consent, which it never gets.
 * </ul>
 */
final class OtherOrigins implements Guard {
    private static final Set<String> OWN_SITE = Set.of("same-origin", "none");

    private final Predicate<String> isOwnName;

    private OtherOrigins(Predicate<String> isOwnName) {
        this.isOwnName = isOwnName;
    }

    /** For a node with secrets. A renamed page has no token, and no certificate for its name. */
    static OtherOrigins underAnyName() {
        return new OtherOrigins(_ -> true);
    }

    /** Also answers to {@code localhost} and to addresses, which nobody can point elsewhere. */
    static OtherOrigins underTheNames(List<String> hosts) {
        return new OtherOrigins(name -> hosts.stream().anyMatch(name::equalsIgnoreCase)
                || name.matches("(?i)localhost|[0-9.]+|\\[[0-9a-f:.]+]"));
    }

    @Override
    public Optional<Response> refusal(Request request, Route.Access access) {
        String host = request.header("Host").orElse("localhost");
        // A probe comes by whatever name its supervisor knows, and a refusal would get a sound node restarted.
        if (access != Route.Access.OPEN && !isOwnName.test(host.replaceFirst(":[0-9]*$", ""))) {
            return forbidden(
                    "without --secrets, a node answers only to an IP address, localhost, and the names in --http, --advertise and --http-name");
        }
        if (request.header("Origin").filter(origin -> !isOf(origin, host)).isPresent()) {
            return forbidden("a page from another origin may not use this API");
        }
        // A link from elsewhere may open the console's page, which holds nothing about the job.
        if (access != Route.Access.OPEN
                && !OWN_SITE.contains(request.header("Sec-Fetch-Site").orElse("none"))) {
            return forbidden("a page from another origin may not use this API");
        }
        if (request.method().equals("POST")
                && !isJson(request.header("Content-Type").orElse(""))) {
            return Optional.of(Response.error(HTTP_UNSUPPORTED_TYPE, "send 'Content-Type: application/json'"));
        }
        return Optional.empty();
    }

    /** Either scheme, since a proxy may stand in front. */
    private static boolean isOf(String origin, String host) {
        return origin.equalsIgnoreCase("http://" + host) || origin.equalsIgnoreCase("https://" + host);
    }

    private static boolean isJson(String contentType) {
        return contentType.toLowerCase(Locale.ROOT).matches("application/json\\s*(;.*)?");
    }

    private static Optional<Response> forbidden(String why) {
        return Optional.of(Response.error(HTTP_FORBIDDEN, why));
    }
}
