package dev.tidewater.node.security;

import dev.tidewater.adapters.tls.Membership;
import dev.tidewater.node.problem.ProblemException;
import java.net.HttpURLConnection;
import java.security.GeneralSecurityException;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** How a command recognises a node, and what it shows the node. It needs a token and the authority, and never a key. */
public final class Caller {
    public static final Caller ANONYMOUS = new Caller(Optional.empty(), Optional.empty());

    private final Optional<String> token;
    private final Optional<SSLSocketFactory> sockets;

    private Caller(Optional<String> token, Optional<SSLSocketFactory> sockets) {
        this.token = token;
        this.sockets = sockets;
    }

    /** Takes the strongest token that there is. Without an authority there, it trusts those that the JDK does. */
    public static Caller with(Secrets secrets) {
        String token = Stream.of(Secrets.OPERATE_TOKENS, Secrets.READ_TOKENS)
                .filter(secrets::has)
                .flatMap(file -> secrets.tokens(file).stream())
                .findFirst()
                .orElseThrow(() -> new ProblemException("--secrets %s has no token in %s or %s"
                        .formatted(secrets.directory(), Secrets.OPERATE_TOKENS, Secrets.READ_TOKENS)));
        return new Caller(
                Optional.of(token),
                secrets.has(Secrets.AUTHORITIES) ? Optional.of(trusting(secrets)) : Optional.empty());
    }

    /** Call before connecting. */
    public void introduce(HttpURLConnection connection) {
        if (token.isEmpty()) {
            return;
        }
        if (!(connection instanceof HttpsURLConnection https)) {
            throw new ProblemException("a token would travel in the clear to "
                    + connection.getURL().getAuthority() + "; use https://");
        }
        sockets.ifPresent(https::setSSLSocketFactory);
        https.setInstanceFollowRedirects(false);
        https.setRequestProperty("Authorization", "Bearer " + token.get());
    }

    private static SSLSocketFactory trusting(Secrets secrets) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[0], new TrustManager[] {Membership.trusting(secrets.authorities())}, null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw secrets.unusable(Secrets.AUTHORITIES, e.getMessage());
        }
    }
}
