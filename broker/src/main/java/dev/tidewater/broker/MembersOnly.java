package dev.tidewater.broker;

import java.security.cert.Certificate;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.security.auth.AuthenticationContext;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SslAuthenticationContext;

/** Serves only a certificate that has the same member name as the broker's own, as a job's nodes do among themselves. */
public final class MembersOnly extends LeaseGate {
    private static final String SUFFIX = ".tidewater.internal";
    private static final int DNS_NAME = 2;

    @Override
    public KafkaPrincipal build(AuthenticationContext context) {
        try {
            if (context instanceof SslAuthenticationContext tls
                    && !Collections.disjoint(
                            memberNames(tls.session().getLocalCertificates()[0]),
                            memberNames(tls.session().getPeerCertificates()[0]))) {
                return super.build(context);
            }
        } catch (SSLPeerUnverifiedException | CertificateParsingException e) {
            throw new SslAuthenticationException("the client has no certificate that can be read", e);
        }
        throw new SslAuthenticationException("the client's certificate does not have this cluster's member name");
    }

    private static List<String> memberNames(Certificate certificate) throws CertificateParsingException {
        Collection<List<?>> names =
                Objects.requireNonNullElse(((X509Certificate) certificate).getSubjectAlternativeNames(), List.of());
        return names.stream()
                .filter(entry -> entry.getFirst().equals(DNS_NAME))
                .map(entry -> String.valueOf(entry.get(1)).toLowerCase(Locale.ROOT))
                .filter(name -> name.endsWith(SUFFIX))
                .toList();
    }
}
