package dev.tidewater.broker;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javax.security.auth.kerberos.KerberosPrincipal;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.security.auth.AuthenticationContext;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SaslAuthenticationContext;
import org.apache.kafka.common.security.authenticator.DefaultKafkaPrincipalBuilder;
import org.apache.kafka.common.security.kerberos.KerberosShortNamer;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;

/**
 * Closes a connection that brings a request while the broker has neither a {@link Lease} nor {@link Pledges}.
 * A deposed leader would answer from its
 * old log, and Kafka's clients believe it: a producer writes a batch twice, and a consumer goes back.
 *
 * <p>Kafka asks its principal builder about each request as it reads it, and closes the connection if that throws. Every
 * client takes that as a reason to try again. Principals are named just as Kafka would name them.
 */
public class LeaseGate extends DefaultKafkaPrincipalBuilder implements Configurable {
    /** Static, since Kafka makes a builder for each connection. A lone node has no successor, and leaves it open. */
    private static volatile Predicate<String> isOpen = listener -> true;

    private Map<String, ?> settings = Map.of();
    private SslPrincipalMapper certificateNames = SslPrincipalMapper.fromRules("DEFAULT");

    public LeaseGate() {
        super(null, null);
    }

    static void openOnly(Predicate<String> listeners) {
        isOpen = listeners;
    }

    @Override
    public void configure(Map<String, ?> configs) {
        settings = configs;
        if (configs.get("ssl.principal.mapping.rules") instanceof String rules) {
            certificateNames = SslPrincipalMapper.fromRules(rules);
        }
    }

    @Override
    public KafkaPrincipal build(AuthenticationContext context) {
        if (!isOpen.test(context.listenerName())) {
            throw new OutOfTouchException();
        }
        boolean kerberos = context instanceof SaslAuthenticationContext sasl
                && sasl.server().getMechanismName().equals("GSSAPI");
        return new DefaultKafkaPrincipalBuilder(kerberos ? kerberosNames() : null, certificateNames).build(context);
    }

    private KerberosShortNamer kerberosNames() {
        List<String> rules = settings.get("sasl.kerberos.principal.to.local.rules") instanceof List<?> given
                ? given.stream().map(String::valueOf).toList()
                : List.of("DEFAULT");
        return KerberosShortNamer.fromUnparsedRules(defaultRealm(), rules);
    }

    private static String defaultRealm() {
        try {
            return new KerberosPrincipal("anyone").getRealm();
        } catch (IllegalArgumentException noneIsSet) {
            return "";
        }
    }

    /** Not an AuthenticationException, which clients take as final. Its stack trace would say nothing. */
    static final class OutOfTouchException extends KafkaException {
        private static final long serialVersionUID = 1;

        OutOfTouchException() {
            super("this broker is out of touch with the quorum, and serves nobody until it has heard from it");
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }
}
