package dev.tidewater.node.security;

import dev.tidewater.adapters.tls.Authority;
import dev.tidewater.adapters.tls.Identity;
import dev.tidewater.adapters.tls.Membership;
import dev.tidewater.adapters.tls.Pem;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Makes a whole directory of {@link Secrets}: a new authority, one certificate for all of a job's nodes, and two tokens. */
public final class DevelopmentSecrets {
    private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");
    private static final int TOKEN_BYTES = 32;

    private DevelopmentSecrets() {}

    /** @param hosts the names and addresses, besides loopback's, by which people will call the API */
    public static Secrets write(Path directory, String name, List<String> hosts, Instant expiry) {
        List<String> names = new ArrayList<>(List.of(name + Membership.SUFFIX));
        names.addAll(LOOPBACK);
        names.addAll(hosts);
        try {
            Identity identity =
                    new Authority(expiry).issue(names.stream().distinct().toList(), expiry);
            writeAll(
                    directory,
                    Map.of(
                            Secrets.AUTHORITIES, Pem.of(identity.authorities()),
                            Secrets.CHAIN, Pem.of(identity.chain()),
                            Secrets.KEY, Pem.of(identity.key()),
                            Secrets.READ_TOKENS, newToken(),
                            Secrets.OPERATE_TOKENS, newToken()));
            return new Secrets(directory);
        } catch (IOException | GeneralSecurityException e) {
            throw new ProblemException("cannot write secrets to " + directory + ": " + e, e);
        }
    }

    private static void writeAll(Path directory, Map<String, String> files) throws IOException {
        if (files.keySet().stream().anyMatch(file -> Files.exists(directory.resolve(file)))) {
            throw new ProblemException(directory + " has secrets that nodes may be using; name a new directory");
        }
        PrivateFiles.create(directory);
        var ownerOnly = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        for (Map.Entry<String, String> file : files.entrySet()) {
            Files.writeString(Files.createFile(directory.resolve(file.getKey()), ownerOnly), file.getValue());
        }
    }

    private static String newToken() {
        byte[] bytes = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes) + "\n";
    }
}
