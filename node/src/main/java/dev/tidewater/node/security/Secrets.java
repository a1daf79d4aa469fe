package dev.tidewater.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidewater.adapters.tls.Identity;
import dev.tidewater.adapters.tls.Pem;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The directory that {@code --secrets} names. Its certificate files are named as Kubernetes and cert-manager name them. */
public record Secrets(Path directory) {
    public static final String AUTHORITIES = "ca.crt";
    public static final String CHAIN = "tls.crt";
    public static final String KEY = "tls.key";
    public static final String READ_TOKENS = "read.token";
    public static final String OPERATE_TOKENS = "operate.token";

    /** RFC 6750's alphabet, and too long to guess if it is random. */
    private static final String TOKEN = "[A-Za-z0-9._~+/-]{22,}=*";

    private interface Parser<T> {
        T parse(String text) throws GeneralSecurityException;
    }

    /** Throws unless a node could start with these. */
    public void check() {
        identity();
        Tokens.of(this);
    }

    /** Says so if this machine's clock is outside the certificate's dates, which time or a renewal may mend. */
    Optional<String> untimeliness() {
        X509Certificate own = read(CHAIN, Pem::certificates).getFirst();
        try {
            own.checkValidity();
            return Optional.empty();
        } catch (CertificateException _) {
            return Optional.of(
                    "%s is valid from %s until %s, and this machine's clock says %s; renew it, or set the clock"
                            .formatted(
                                    directory.resolve(CHAIN),
                                    own.getNotBefore().toInstant(),
                                    own.getNotAfter().toInstant(),
                                    Instant.now()));
        }
    }

    Identity identity() {
        Identity identity = new Identity(read(KEY, Pem::key), read(CHAIN, Pem::certificates), authorities());
        try {
            identity.check();
            return identity;
        } catch (GeneralSecurityException e) {
            throw unusable(CHAIN, e.getMessage());
        }
    }

    List<X509Certificate> authorities() {
        return read(AUTHORITIES, Pem::certificates);
    }

    /** One a line, so that an old and a new token can overlap. An empty file gives that right to nobody. */
    List<String> tokens(String file) {
        List<String> tokens = linesOf(file);
        if (!tokens.stream().allMatch(token -> token.matches(TOKEN))) {
            throw unusable(
                    file, "each line must be 22 or more random letters and digits, as from 'openssl rand -hex 32'");
        }
        return tokens;
    }

    /** Leaves out the lines that are no tokens. A file that cannot be read has none. */
    List<String> usableTokens(String file) {
        try {
            return linesOf(file).stream().filter(line -> line.matches(TOKEN)).toList();
        } catch (ProblemException _) {
            return List.of();
        }
    }

    private List<String> linesOf(String file) {
        return read(
                file,
                text -> text.lines()
                        .map(String::strip)
                        .filter(line -> !line.isEmpty())
                        .toList());
    }

    boolean has(String file) {
        return Files.exists(directory.resolve(file));
    }

    ProblemException unusable(String file, @Nullable String why) {
        return new ProblemException("cannot use " + directory.resolve(file) + ": " + why);
    }

    private <T> T read(String file, Parser<T> parser) {
        try {
            return parser.parse(Files.readString(directory.resolve(file), ISO_8859_1));
        } catch (NoSuchFileException _) {
            throw unusable(file, "there is no such file; 'tidewater certs DIR' makes a set for development");
        } catch (IOException e) {
            throw unusable(file, e.toString());
        } catch (GeneralSecurityException e) {
            throw unusable(file, e.getMessage());
        }
    }
}
