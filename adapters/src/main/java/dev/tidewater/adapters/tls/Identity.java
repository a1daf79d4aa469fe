package dev.tidewater.adapters.tls;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;

/**
 * What a node proves itself with, and whose word it takes about others.
 *
 * @param chain its own certificate first
 */
public record Identity(PrivateKey key, List<X509Certificate> chain, List<X509Certificate> authorities) {
    /** Throws unless a peer with the same files would admit it, so that a mistake shows at the start and not in a move. */
    public void check() throws GeneralSecurityException {
        if (!keyFitsCertificate()) {
            throw new InvalidKeyException("the key is not the certificate's");
        }
        Membership membership = membership();
        try {
            chain.getFirst().checkValidity();
            membership.checkClientTrusted(chainArray(), "");
            membership.checkServerTrusted(chainArray(), "");
        } catch (CertificateException e) {
            throw new CertificateException(
                    "the certificate must be in date, signed by the authority, and for both clients and servers ("
                            + e.getMessage() + ")",
                    e);
        }
    }

    public Membership membership() throws GeneralSecurityException {
        return Membership.of(chain.getFirst(), authorities);
    }

    /** For the JDK's own TLS. */
    public KeyManager[] keyManagers() throws GeneralSecurityException {
        char[] noPassword = {};
        KeyStore store = Membership.emptyStore();
        store.setKeyEntry("node", key, noPassword, chainArray());
        KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
        factory.init(store, noPassword);
        return factory.getKeyManagers();
    }

    /** The one among the authorities that has signed this chain. */
    public Optional<X509Certificate> issuer() {
        return authorities.stream()
                .filter(authority -> chain.stream().anyMatch(link -> isSignedBy(link, authority)))
                .findFirst();
    }

    private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    public Instant expiry() {
        return chain.getFirst().getNotAfter().toInstant();
    }

    /** Leaves the key out. */
    @Override
    public String toString() {
        return chain.getFirst().getSubjectX500Principal() + ", until " + expiry();
    }

    private X509Certificate[] chainArray() {
        return chain.toArray(X509Certificate[]::new);
    }

    private boolean keyFitsCertificate() throws GeneralSecurityException {
        Signature signature =
                Signature.getInstance(key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
        signature.initSign(key);
        byte[] signed = signature.sign();
        try {
            signature.initVerify(chain.getFirst().getPublicKey());
            return signature.verify(signed);
        } catch (InvalidKeyException | SignatureException _) {
            return false;
        }
    }
}
