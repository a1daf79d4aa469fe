package dev.tidewater.adapters.transport;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs connections that one end refused. A node redials ten times a second, and a stranger as it likes, so few are. Thread-safe. */
final class Refusals {
    private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);

    private long nextNanos = System.nanoTime();
    private long unlogged;

    static boolean isOfTls(Throwable cause) {
        return cause instanceof SSLException
                || (cause instanceof DecoderException && cause.getCause() instanceof SSLException);
    }

    void noteTls(Object peer, Throwable failure) {
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        // That exception may quote what was sent, which could be a token that was meant for the HTTP port.
        note(
                peer,
                root instanceof NotSslRecordException
                        ? "it does not speak TLS; every node of a job needs --secrets if one has them"
                        : "TLS failed (" + root.getMessage()
                                + "); a job's nodes need the same authority and member name");
    }

    synchronized void note(Object peer, String reason) {
        if (System.nanoTime() - nextNanos < 0) {
            unlogged++;
            return;
        }
        LOG.warn("No connection with {}: {}{}", peer, reason, unlogged == 0 ? "" : " (and " + unlogged + " more)");
        nextNanos = System.nanoTime() + QUIET_NANOS;
        unlogged = 0;
    }
}
