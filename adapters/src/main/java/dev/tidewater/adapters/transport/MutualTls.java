package dev.tidewater.adapters.transport;

import dev.tidewater.adapters.tls.Identity;
import dev.tidewater.adapters.tls.Membership;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS 1.3 in which each end proves its {@link Membership}. It runs on BoringSSL where that loads, and otherwise on the
 * JDK; journal/decisions/tls.md has the difference. Thread-safe.
 */
public final class MutualTls {
    private static final Logger LOG = LoggerFactory.getLogger(MutualTls.class);
    private static final String PROTOCOL = "TLSv1.3";
    private static final long DIAL_HANDSHAKE_MILLIS = 10_000;

    private record Contexts(SslContext dialling, SslContext accepting) {}

    private final Map<Channel, SslHandler> open = new ConcurrentHashMap<>();
    private final UnaryOperator<X509TrustManager> checks;
    private volatile Identity current;
    private volatile Contexts contexts;

    public MutualTls(Identity identity) throws GeneralSecurityException {
        this(identity, membership -> membership);
    }

    /** @param checks lets a test hold a handshake up */
    MutualTls(Identity identity, UnaryOperator<X509TrustManager> checks) throws GeneralSecurityException {
        this.checks = checks;
        if (!OpenSsl.isAvailable()) {
            LOG.warn(
                    "Without BoringSSL, connecting to a peer and moving state cost more CPU: {}",
                    String.valueOf(OpenSsl.unavailabilityCause()));
        }
        contexts = contextsOf(identity);
        current = identity;
    }

    /**
     * Closing an accepted connection tells its peer that this node has died, so that is done only when the peer's authority
     * is removed. A node that gets a certificate from another authority dials again, and so is not among those peers.
     */
    public void renew(Identity identity) throws GeneralSecurityException {
        boolean trustsFewer = !identity.authorities().containsAll(current.authorities());
        boolean hasOtherIssuer = !identity.issuer().equals(current.issuer());
        Membership membership = identity.membership();
        contexts = contextsOf(identity);
        current = identity;
        if (!trustsFewer && !hasOtherIssuer) {
            return;
        }
        List<Future<?>> reviews = new ArrayList<>();
        open.forEach((channel, handler) -> reviews.add(channel.eventLoop().submit(() -> {
            var _ = handler.handshakeFuture().addListener(handshake -> {
                SSLEngine engine = handler.engine();
                if (handshake.isSuccess()
                        && ((hasOtherIssuer && engine.getUseClientMode())
                                || (trustsFewer && !isPeerAmong(membership, engine)))) {
                    // Either end closes on this, and does not take it for the peer's doing.
                    channel.pipeline().fireExceptionCaught(new IOException("the authority has changed"));
                }
            });
        })));
        reviews.forEach(Future::awaitUninterruptibly);
    }

    /** The connection is then reviewed at each renewal, until it is closed. */
    void secure(Channel channel, BiFunction<MutualTls, ByteBufAllocator, SslHandler> end) {
        SslHandler handler;
        Contexts used;
        // A renewal between these two steps would miss the connection, which would then trust the old authorities.
        do {
            used = contexts;
            handler = end.apply(this, channel.alloc());
            open.put(channel, handler);
        } while (!used.equals(contexts));
        var _ = channel.closeFuture().addListener(_ -> open.remove(channel));
        channel.pipeline().addLast(handler);
    }

    private static boolean isPeerAmong(Membership membership, SSLEngine engine) {
        try {
            Certificate[] chain = engine.getSession().getPeerCertificates();
            membership.checkClientTrusted(Arrays.copyOf(chain, chain.length, X509Certificate[].class), "");
            return true;
        } catch (SSLException | CertificateException _) {
            return false;
        }
    }

    SslHandler dialling(ByteBufAllocator allocator) {
        SslHandler handler = contexts.dialling().newHandler(allocator);
        handler.setHandshakeTimeoutMillis(DIAL_HANDSHAKE_MILLIS);
        return handler;
    }

    /** The {@link UnauthenticatedLimit} ends a slow handshake. Its wait is the longer, so the dialling end gives up first. */
    SslHandler accepting(ByteBufAllocator allocator) {
        SslHandler handler = contexts.accepting().newHandler(allocator);
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }

    private Contexts contextsOf(Identity identity) throws GeneralSecurityException {
        X509TrustManager membership = checks.apply(identity.membership());
        try {
            return new Contexts(
                    SslContextBuilder.forClient()
                            .keyManager(identity.key(), identity.chain())
                            .trustManager(membership)
                            // The member name is checked instead.
                            .endpointIdentificationAlgorithm(null)
                            .protocols(PROTOCOL)
                            .build(),
                    SslContextBuilder.forServer(identity.key(), identity.chain())
                            .trustManager(membership)
                            .clientAuth(ClientAuth.REQUIRE)
                            .protocols(PROTOCOL)
                            .build());
        } catch (SSLException e) {
            throw new GeneralSecurityException(e.getMessage(), e);
        }
    }
}
