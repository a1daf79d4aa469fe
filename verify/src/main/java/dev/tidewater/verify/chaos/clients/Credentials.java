package dev.tidewater.verify.chaos.clients;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** What a caller of the HTTP API needs from a job's secrets: whom to trust, and the two tokens. */
public record Credentials(SSLContext trust, String readToken, String operateToken) {
    /** Takes the tokens from the first directory, and trusts the authorities of all. */
    public static Credentials from(List<Path> secrets) throws IOException {
        return new Credentials(
                trusting(secrets),
                Files.readAllLines(secrets.getFirst().resolve("read.token")).getFirst(),
                Files.readAllLines(secrets.getFirst().resolve("operate.token")).getFirst());
    }

    private static SSLContext trusting(List<Path> secrets) throws IOException {
        try {
            KeyStore authorities = KeyStore.getInstance("PKCS12");
            authorities.load(null, null);
            for (Path directory : secrets) {
                try (InputStream in = Files.newInputStream(directory.resolve("ca.crt"))) {
                    for (var authority : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                        authorities.setCertificateEntry("authority" + authorities.size(), authority);
                    }
                }
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot use the authorities in " + secrets, e);
        }
    }

    @Override
    public String toString() {
        return "credentials";
    }
}
