package dev.tidewater.node;

import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.ClientJwtValidator;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallback;
import org.apache.kafka.server.policy.CreateTopicPolicy;

/** What makes a broker behave like a hosted service, and a login that only a plug-in has. */
public final class HostedPlugins {
    private HostedPlugins() {}

    /** The strictest rules of several services together. */
    public static final class Rules implements CreateTopicPolicy {
        private static final Set<String> FIXED = Set.of("unclean.leader.election.enable", "min.insync.replicas");

        @Override
        public void validate(RequestMetadata topic) {
            topic.configs().forEach((name, value) -> {
                boolean allowed = switch (name) {
                    case "max.message.bytes" -> Long.parseLong(value) <= 1 << 20;
                    case "segment.bytes" -> Long.parseLong(value) >= 50 << 20;
                    case "retention.ms" -> Long.parseLong(value) > 0 && Long.parseLong(value) <= 90 * 86_400_000L;
                    case "message.timestamp.type" -> !topic.topic().startsWith("frugal.");
                    default -> !FIXED.contains(name);
                };
                if (!allowed) {
                    throw new PolicyViolationException("this service does not allow that");
                }
            });
            if (topic.topic().startsWith("tidewater.")) {
                throw new PolicyViolationException("a topic's name must begin with its team's");
            }
        }

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }

    /** Takes any token that has not expired. */
    public static final class Believing implements AuthenticateCallbackHandler {
        private final ClientJwtValidator validator = new ClientJwtValidator();

        @Override
        public void configure(Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> entries) {
            validator.configure(settings, mechanism, entries);
        }

        @Override
        public void handle(Callback[] calls) throws UnsupportedCallbackException {
            if (!(calls[0] instanceof OAuthBearerValidatorCallback call)) {
                throw new UnsupportedCallbackException(calls[0]);
            }
            call.token(validator.validate(call.tokenValue()));
        }

        @Override
        public void close() {}
    }

    /** Kafka's own OAuth login, under a name that no node has on its class path. */
    public static final class Login extends OAuthBearerLoginCallbackHandler {}
}
