package dev.tidewater.node.security;

import dev.tidewater.adapters.tls.Identity;
import dev.tidewater.adapters.transport.MutualTls;
import dev.tidewater.node.problem.ProblemException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's secrets as they were last read. A job outlives its certificates, so it takes up new ones as it runs. */
final class Keyring {
    private static final Logger LOG = LoggerFactory.getLogger(Keyring.class);
    private static final long REREAD_SECONDS = 10;
    private static final Duration EXPIRY_NOTICE = Duration.ofDays(7);
    private static final Duration REMINDER_INTERVAL = Duration.ofHours(1);

    private final Secrets secrets;
    private final MutualTls peers;
    private final RenewableContext https;
    private volatile Tokens tokens;
    private Identity identity;
    private String lastWarning = "";
    private Instant nextReminder = Instant.MIN;

    Keyring(Secrets secrets) {
        this.secrets = secrets;
        identity = secrets.identity();
        tokens = Tokens.of(secrets);
        try {
            peers = new MutualTls(identity);
            https = new RenewableContext(identity);
        } catch (GeneralSecurityException e) {
            throw secrets.unusable(Secrets.KEY, e.getMessage());
        }
    }

    MutualTls peers() {
        return peers;
    }

    SSLContext https() {
        return https.asContext();
    }

    Tokens tokens() {
        return tokens;
    }

    /** Polls, because a mounted secret changes by a link above its files, which a watch on them would miss. */
    void keepRereading() {
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("secrets").daemon().factory())
                .scheduleWithFixedDelay(this::reread, REREAD_SECONDS, REREAD_SECONDS, TimeUnit.SECONDS);
    }

    /** A certificate that cannot be used leaves the old in force. Nothing keeps a token alive that its file no longer has. */
    void reread() {
        String warning = renewTokens() + attempt(this::renewIdentity);
        if (Instant.now().plus(EXPIRY_NOTICE).isAfter(identity.expiry())) {
            warning +=
                    "This node's certificate ends at " + identity.expiry() + ", and no peer will admit it after that. ";
        }
        if (!warning.isEmpty() && (!warning.equals(lastWarning) || Instant.now().isAfter(nextReminder))) {
            LOG.warn("{}", warning.strip());
            nextReminder = Instant.now().plus(REMINDER_INTERVAL);
        }
        lastWarning = warning;
    }

    private String renewTokens() {
        try {
            tokens = Tokens.of(secrets);
            return "";
        } catch (ProblemException e) {
            tokens = Tokens.usableIn(secrets);
            return "Only the tokens that can be used are valid now: " + e.getMessage() + ". ";
        }
    }

    private void renewIdentity() {
        Identity renewed = secrets.identity();
        if (renewed.equals(identity)) {
            return;
        }
        try {
            peers.renew(renewed);
            https.renew(renewed);
        } catch (GeneralSecurityException e) {
            throw secrets.unusable(Secrets.KEY, e.getMessage());
        }
        identity = renewed;
        LOG.info("New connections use the certificate of {}", renewed);
    }

    private static String attempt(Runnable renewal) {
        try {
            renewal.run();
            return "";
        } catch (ProblemException e) {
            return "Keeping the certificate that was read before: " + e.getMessage() + ". ";
        }
    }
}
