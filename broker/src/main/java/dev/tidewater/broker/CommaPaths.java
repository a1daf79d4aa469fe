package dev.tidewater.broker;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Kafka reads a path with commas as a list of directories, and looks for the relative ones under the working directory. It formats
 * any that is missing, and then serves that one's partitions as empty.
 */
final class CommaPaths {
    private CommaPaths() {}

    /**
     * Refuses such a path, unless the operator has said where all the logs are.
     *
     * @param given the operator's own {@code log.dirs}
     */
    static void check(Path logs, Optional<String> given) {
        if (!logs.toString().contains(",")) {
            return;
        }
        List<Path> pieces = split(logs.toString());
        List<Path> named = given.map(CommaPaths::split).orElse(pieces);
        boolean areAbsolute = named.stream().allMatch(Path::isAbsolute);
        if (areAbsolute && given.isPresent() && !named.contains(pieces.getFirst())) {
            return;
        }
        String cause = "the path " + logs.getParent() + " has a comma, which Kafka takes for a list of directories. ";
        if (!hasData(pieces.getFirst())) {
            throw new IllegalArgumentException(cause + "Give a --dir without one");
        }
        if (!areAbsolute || named.size() != pieces.size() || !named.stream().allMatch(CommaPaths::hasData)) {
            String places = pieces.stream()
                    .map(piece -> Path.of("START").resolve(piece).toString())
                    .collect(Collectors.joining(","));
            throw new IllegalArgumentException(cause + "This broker already has records in them, so delete none."
                    + " To go on with them, run 'tidewater broker' on this --dir with --set 'log.dirs=" + places
                    + "', where START is the absolute path of the working directory that it was first started from."
                    + " Each of those has a meta.properties");
        }
    }

    private static List<Path> split(String list) {
        return Stream.of(list.split(",", -1)).map(String::strip).map(Path::of).toList();
    }

    private static boolean hasData(Path logs) {
        return Files.exists(logs.resolve("meta.properties"));
    }
}
