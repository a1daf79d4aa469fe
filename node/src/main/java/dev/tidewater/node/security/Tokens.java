package dev.tidewater.node.security;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.node.http.Guard;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Lets a request through if it bears a token for what its route needs. Whoever may operate may also read. */
final class Tokens implements Guard {
    private static final String SCHEME = "Bearer ";

    private final List<String> readers;
    private final List<String> operators;

    private Tokens(List<String> readers, List<String> operators) {
        this.readers = readers;
        this.operators = operators;
    }

    static Tokens of(Secrets secrets) {
        List<String> readers = secrets.tokens(Secrets.READ_TOKENS);
        List<String> operators = secrets.tokens(Secrets.OPERATE_TOKENS);
        if (!Collections.disjoint(readers, operators)) {
            throw secrets.unusable(Secrets.READ_TOKENS, "it has a token that also operates; make them differ");
        }
        return new Tokens(readers, operators);
    }

    /**
     * Only what a file lists now stays valid, so no mistake in one file or line keeps a token alive that was taken out. A
     * token in both files only reads.
     */
    static Tokens usableIn(Secrets secrets) {
        List<String> readers = secrets.usableTokens(Secrets.READ_TOKENS);
        List<String> operators = secrets.usableTokens(Secrets.OPERATE_TOKENS);
        return new Tokens(
                readers,
                operators.stream().filter(token -> !readers.contains(token)).toList());
    }

    @Override
    public Optional<Response> refusal(Request request, Route.Access access) {
        String shown = request.header("Authorization")
                .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
                .map(header -> header.substring(SCHEME.length()).strip())
                .orElse("");
        if (access == Route.Access.OPEN || isAmong(shown, operators)) {
            return Optional.empty();
        }
        if (isAmong(shown, readers)) {
            return access == Route.Access.READ
                    ? Optional.empty()
                    : Optional.of(Response.error(
                            HTTP_FORBIDDEN, "this token may only read; use the one in " + Secrets.OPERATE_TOKENS));
        }
        String why = shown.isEmpty()
                ? "this needs a token; send 'Authorization: Bearer TOKEN', or give the command --secrets DIR"
                : "this token is not one of the job's";
        return Optional.of(Response.error(HTTP_UNAUTHORIZED, why)
                .withHeaders(Map.of("WWW-Authenticate", "Bearer realm=\"tidewater\"")));
    }

    /** The time that a comparison takes depends only on the length of what was shown. */
    private static boolean isAmong(String shown, List<String> tokens) {
        return tokens.stream().anyMatch(token -> MessageDigest.isEqual(shown.getBytes(UTF_8), token.getBytes(UTF_8)));
    }
}
