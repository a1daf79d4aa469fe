package dev.tidewater.node;

import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** A PostgreSQL server of a test's own, with logical decoding. */
final class Postgres implements AutoCloseable {
    /** The server refuses to run as root. */
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    private static final String USER = "nobody";

    private final Path programs = Programs.findOrSkipWith(
                    "install PostgreSQL, and add what 'pg_config --bindir' prints", "initdb")
            .toRealPath()
            .getParent();
    private final int port = FreePorts.reserve();

    /** Another user cannot enter a test's own directories. */
    private final Path data = Files.createTempDirectory(Path.of("/tmp"), "postgres");

    private final Run server;

    Postgres() throws IOException {
        if (IS_ROOT) {
            Files.setOwner(
                    data, data.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(USER));
        }
        run("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--no-locale", "-E", "UTF8")
                .succeeds();
        server = run("postgres", "-F", "-p", port, "-h", "127.0.0.1", "-k", "", "--wal_level=logical");
        await().atMost(Run.PATIENCE).until(() -> psql("select 1").exitCode() == 0);
    }

    int port() {
        return port;
    }

    void execute(String sql) {
        psql(sql).succeeds();
    }

    private Run psql(String sql) {
        return new Run(
                Map.of(),
                programs.resolve("psql"),
                "-X",
                "-h",
                "127.0.0.1",
                "-p",
                port,
                "-U",
                "postgres",
                "-d",
                "postgres",
                "-c",
                sql);
    }

    private Run run(String program, Object... arguments) {
        Stream<Object> asUser = IS_ROOT ? Stream.of("setpriv", "--reuid=" + USER, "--clear-groups") : Stream.of();
        return new Run(
                Map.of("PGDATA", data.toString()),
                Path.of("env"),
                Stream.of(Stream.of("-C", "/"), asUser, Stream.of(programs.resolve(program)), Stream.of(arguments))
                        .flatMap(part -> part)
                        .toArray());
    }

    /** It waits for its clients, so end those first. */
    @Override
    public void close() {
        server.terminate();
        server.exitCode();
        new Run(Map.of(), Path.of("rm"), "-r", data).succeeds();
    }
}
