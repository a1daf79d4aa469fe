package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * The brokers that {@code --give-up} names. One that has come back since may again be the only one with some records, so an
 * option that was left in a script must not give it up a second time. A file in the node's directory says that it has.
 */
final class GivenUp {
    private static final String PREFIX = "came-back-";

    private final Path directory;
    private final Set<Integer> ids = new TreeSet<>();

    GivenUp(Path directory, Set<Integer> named) throws IOException {
        this.directory = directory;
        List<Path> kept = named.stream().map(this::noteOn).toList();
        for (Path file : LogEnd.filesOf(directory, "")) {
            if (file.getFileName().toString().startsWith(PREFIX) && !kept.contains(file)) {
                Files.delete(file);
            }
        }
        for (int id : named) {
            if (Files.exists(noteOn(id))) {
                System.out.printf(
                        "Broker %d has come back since it was given up, so --give-up is ignored for it. Leave the option"
                                + " out. To give it up again, delete %s%n",
                        id, noteOn(id));
            } else {
                ids.add(id);
            }
        }
    }

    Set<Integer> ids() {
        return Set.copyOf(ids);
    }

    /** Returns once all have come back. */
    void noteReturns(IntPredicate isActive) throws IOException, InterruptedException {
        Set<Integer> away = new TreeSet<>(ids);
        while (!away.isEmpty()) {
            for (int id : away.stream().filter(isActive::test).toList()) {
                Files.writeString(noteOn(id), "");
                away.remove(id);
            }
            Waiting.pause();
        }
    }

    private Path noteOn(int id) {
        return directory.resolve(PREFIX + id);
    }
}
