package dev.tidewater.node.console;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** Tidewater's version, which Maven leaves in the jar. */
final class Version {
    static final String OF_THIS_NODE = read();

    private Version() {}

    private static String read() {
        Properties properties = new Properties();
        try (InputStream in =
                Version.class.getResourceAsStream("/META-INF/maven/dev.tidewater/tidewater-node/pom.properties")) {
            if (in != null) {
                properties.load(in);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return properties.getProperty("version", "unpackaged");
    }
}
