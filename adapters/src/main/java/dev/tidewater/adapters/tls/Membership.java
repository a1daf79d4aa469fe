package dev.tidewater.adapters.tls;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Tells a job's nodes from everybody else. A node's certificate comes from a trusted authority and bears the job's
 * <em>member name</em>, such as {@code metering.tidewater.internal}. The name stands in for a host name, which a pod
 * does not have when its certificate is made; and it keeps out whatever else the same authority has signed.
 */
public final class Membership implements X509TrustManager {
    public static final String SUFFIX = ".tidewater.internal";

    private static final int DNS_NAME = 2;

    /** TLS 1.3 does not tie a certificate to a key exchange. */
    private static final String ANY_KEY_EXCHANGE = "UNKNOWN";

    private final String name;
    private final X509TrustManager authorities;

    private Membership(String name, X509TrustManager authorities) {
        this.name = name;
        this.authorities = authorities;
    }

    /** Admits those who have the same member name as this certificate. */
    static Membership of(X509Certificate own, List<X509Certificate> authorities) throws GeneralSecurityException {
        List<String> names = memberNames(own);
        if (names.size() != 1) {
            throw new CertificateException("the certificate needs exactly one DNS name like JOB" + SUFFIX
                    + ", by which a job's nodes know each other, and it has " + names.size());
        }
        return new Membership(names.getFirst(), trusting(authorities));
    }

    /** The JDK's usual checks, with these authorities and no others. */
    public static X509TrustManager trusting(List<X509Certificate> authorities) throws GeneralSecurityException {
        KeyStore store = emptyStore();
        for (X509Certificate authority : authorities) {
            store.setCertificateEntry("authority-" + store.size(), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }

    static KeyStore emptyStore() throws GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("PKCS12");
        try {
            store.load(null, null);
        } catch (IOException e) {
            throw new IllegalStateException("an empty key store reads nothing", e);
        }
        return store;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String keyExchange) throws CertificateException {
        authorities.checkClientTrusted(chain, ANY_KEY_EXCHANGE);
        requireName(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String keyExchange) throws CertificateException {
        authorities.checkServerTrusted(chain, ANY_KEY_EXCHANGE);
        requireName(chain[0]);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.getAcceptedIssuers();
    }

    private void requireName(X509Certificate certificate) throws CertificateException {
        if (!memberNames(certificate).contains(name)) {
            throw new CertificateException("its certificate is not for " + name);
        }
    }

    private static List<String> memberNames(X509Certificate certificate) throws CertificateException {
        Collection<List<?>> names = Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
        return names.stream()
                .filter(entry -> entry.getFirst().equals(DNS_NAME))
                .map(entry -> String.valueOf(entry.get(1)).toLowerCase(Locale.ROOT))
                .filter(each -> each.endsWith(SUFFIX))
                .toList();
    }
}
