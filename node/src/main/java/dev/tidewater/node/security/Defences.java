package dev.tidewater.node.security;

import dev.tidewater.adapters.transport.MutualTls;
import dev.tidewater.node.http.Guard;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Endpoint;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What stands before a node's two ports.
 *
 * @param peers for the port on which nodes talk
 * @param https for the API, whose requests then pass the guard
 */
public record Defences(Optional<MutualTls> peers, Optional<SSLContext> https, Guard guard) {
    private static final Logger LOG = LoggerFactory.getLogger(Defences.class);
    private static final Duration BETWEEN_LOOKS_AT_THE_DATES = Duration.ofSeconds(5);

    /** Throws if a port would be open to other machines by oversight. */
    public static Defences raise(Protection protection, Endpoint listen, Endpoint http) {
        Optional<Secrets> secrets = protection.secrets();
        boolean insecure = protection.insecure();
        if (secrets.isPresent()) {
            if (insecure) {
                throw new ProblemException("--secrets and --insecure contradict each other; give one");
            }
            awaitDates(secrets.get());
            Keyring keyring = new Keyring(secrets.get());
            keyring.keepRereading();
            return with(keyring);
        }
        checkExposure("--listen", listen, insecure, "read and change the job's state");
        checkExposure("--http", http, insecure, "read keys and rescale the job");
        Guard guard = OtherOrigins.underTheNames(Stream.concat(Stream.of(http.host()), protection.httpNames().stream())
                .toList());
        return new Defences(Optional.empty(), Optional.empty(), guard);
    }

    static Defences with(Keyring keyring) {
        Guard origins = OtherOrigins.underAnyName();
        Guard both = (request, access) ->
                origins.refusal(request, access).or(() -> keyring.tokens().refusal(request, access));
        return new Defences(Optional.of(keyring.peers()), Optional.of(keyring.https()), both);
    }

    /** A machine may start its services before it has set its clock. */
    private static void awaitDates(Secrets secrets) {
        for (Optional<String> why = secrets.untimeliness(); why.isPresent(); why = secrets.untimeliness()) {
            LOG.warn("Waiting: {}", why.get());
            try {
                Thread.sleep(BETWEEN_LOOKS_AT_THE_DATES);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new ProblemException(why.get(), e);
            }
        }
    }

    private static void checkExposure(String option, Endpoint endpoint, boolean insecure, String harm) {
        if (isLoopback(endpoint)) {
            return;
        }
        if (!insecure) {
            throw new ProblemException(("%s %s would let anybody who reaches it %s; add --secrets DIR"
                            + " ('tidewater certs DIR' makes some), or --insecure on a network that you trust")
                    .formatted(option, endpoint, harm));
        }
        LOG.warn("Running with --insecure: anybody who reaches {} can {}", endpoint, harm);
    }

    private static boolean isLoopback(Endpoint endpoint) {
        return endpoint.resolve().getAddress().isLoopbackAddress();
    }
}
