package dev.tidewater.node.setup;

import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Short names that tell one version of a job's code from another. */
public final class Digests {
    private static final int BYTES = 8;

    private Digests() {}

    public static String of(Path jar) {
        return of(List.of(jar), Map.of());
    }

    static String of(List<Path> jars, Map<String, String> parameters) {
        try (var out = new DigestOutputStream(OutputStream.nullOutputStream(), MessageDigest.getInstance("SHA-256"))) {
            for (Path jar : jars) {
                try (InputStream in = Files.newInputStream(jar)) {
                    in.transferTo(out);
                }
            }
            for (Map.Entry<String, String> parameter : new TreeMap<>(parameters).entrySet()) {
                out.write((parameter + "\0").getBytes(StandardCharsets.UTF_8));
            }
            return HexFormat.of().formatHex(out.getMessageDigest().digest(), 0, BYTES);
        } catch (IOException | NoSuchAlgorithmException e) {
            throw new ProblemException("cannot read " + jars + ": " + e, e);
        }
    }
}
