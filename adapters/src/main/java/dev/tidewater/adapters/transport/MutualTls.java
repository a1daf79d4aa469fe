package dev.tidewater.adapters.transport;

import dev.tidewater.adapters.tls.Identity;
import dev.tidewater.adapters.tls.Membership;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS 1.3 in which each end proves its {@link Membership}. It runs on BoringSSL where that loads, and otherwise on the
 * JDK; journal/tls.md has the difference. Thread-safe.
 */
public final class MutualTls {
    private static final Logger LOG = LoggerFactory.getLogger(MutualTls.class);
    private static final String PROTOCOL = "TLSv1.3";
    private static final long DIAL_HANDSHAKE_MILLIS = 10_000;

    private record Contexts(SslContext dialling, SslContext accepting) {}

    private volatile Contexts contexts;

    public MutualTls(Identity identity) throws GeneralSecurityException {
        if (!OpenSsl.isAvailable()) {
            LOG.warn(
                    "Without BoringSSL, connecting to a peer and moving state cost more CPU: {}",
                    String.valueOf(OpenSsl.unavailabilityCause()));
        }
        contexts = contextsOf(identity);
    }

    /** Connections that are open stay open, since closing one would tell its peer that this node had died. */
    public void renew(Identity identity) throws GeneralSecurityException {
        contexts = contextsOf(identity);
    }

    SslHandler dialling(ByteBufAllocator allocator) {
        SslHandler handler = contexts.dialling().newHandler(allocator);
        handler.setHandshakeTimeoutMillis(DIAL_HANDSHAKE_MILLIS);
        return handler;
    }

    /** The wait for the greeting limits the handshake too. It is the longer, so the dialling end gives up first. */
    SslHandler accepting(ByteBufAllocator allocator) {
        SslHandler handler = contexts.accepting().newHandler(allocator);
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }

    private static Contexts contextsOf(Identity identity) throws GeneralSecurityException {
        Membership membership = identity.membership();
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
