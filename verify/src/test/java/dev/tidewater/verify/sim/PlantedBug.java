package dev.tidewater.verify.sim;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One entry in {@code planted-bugs/}: edits to one class of the engine or of the operators, and what must notice them.
 *
 * @param checker the class that must object in some seed of the job, or a scripted test as {@code SomeTest.someMethod}
 */
record PlantedBug(String name, String className, String checker, SimulatedJob job, List<Edit> edits) {
    private static final String CATALOGUE = "planted-bugs";
    private static final Pattern HEADING = Pattern.compile("([a-z-]+) in (\\w+), caught by ([\\w.]+)(?: in (\\w+))?");
    private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

    record Edit(String before, String after) {
        /** Finds the text however the formatter has wrapped it. */
        List<MatchResult> placesIn(String source) {
            String tokens = TOKEN.matcher(before)
                    .results()
                    .map(token -> Pattern.quote(token.group()))
                    .collect(Collectors.joining("\\s*"));
            return Pattern.compile(tokens).matcher(source).results().toList();
        }
    }

    static List<PlantedBug> all() throws IOException {
        StringBuilder text = new StringBuilder();
        try (Stream<Path> files = Files.list(Path.of("src/test/resources", CATALOGUE))) {
            for (Path file :
                    files.filter(it -> it.toString().endsWith(".txt")).sorted().toList()) {
                text.append(Files.readString(file).strip()).append("\n\n");
            }
        }
        return Stream.of(text.toString().split("\\R\\R"))
                .map(paragraph ->
                        paragraph.lines().filter(line -> !line.startsWith("#")).toList())
                .filter(lines -> !lines.isEmpty())
                .map(PlantedBug::parse)
                .toList();
    }

    private static PlantedBug parse(List<String> lines) {
        Matcher heading = HEADING.matcher(lines.getFirst());
        List<Edit> edits = new ArrayList<>();
        for (int i = 1;
                i + 1 < lines.size()
                        && lines.get(i).startsWith("-")
                        && lines.get(i + 1).startsWith("+");
                i += 2) {
            edits.add(new Edit(lines.get(i).substring(1), lines.get(i + 1).substring(1)));
        }
        if (!heading.matches() || edits.isEmpty() || lines.size() != 1 + 2 * edits.size()) {
            throw new IllegalArgumentException(lines + " is not in the form that " + CATALOGUE + "/README.md gives");
        }
        String checker = heading.group(3);
        SimulatedJob job = heading.group(4) == null ? usualJobOf(checker) : SimulatedJob.valueOf(heading.group(4));
        return new PlantedBug(heading.group(1), heading.group(2), checker, job, edits);
    }

    private static SimulatedJob usualJobOf(String checker) {
        return switch (checker) {
            case "TallyChecker", "InputSimulation" -> SimulatedJob.INPUTS;
            case "GrowthChecker" -> SimulatedJob.GROWTH;
            case "AlarmChecker", "MarkChecker", "RequestChecker" -> SimulatedJob.ALARMS;
            case "SkipChecker", "Skipper", "HealthChecker" -> SimulatedJob.POISON;
            case "HangChecker" -> SimulatedJob.HANGS;
            case "SavedAlarmsSimulation" -> SimulatedJob.SAVED_ALARMS;
            case "SavepointChecker", "Upgrader", "StateReaders", "Patience" -> SimulatedJob.SAVED_LEDGER;
            default -> SimulatedJob.LEDGER;
        };
    }

    boolean namesATest() {
        return checker.contains(".");
    }

    /** Leaves the edited source and its classes in a directory, which can then go first on a class path. */
    void plant(Path home, Path directory) throws IOException {
        Path copy = Files.createDirectories(directory).resolve(className + ".java");
        Files.writeString(copy, applyTo(Files.readString(find(home))));
        StringWriter errors = new StringWriter();
        PrintWriter out = new PrintWriter(errors);
        String classPath = System.getProperty("java.class.path");
        int status = ToolProvider.findFirst("javac")
                .orElseThrow()
                .run(out, out, "-proc:none", "-cp", classPath, "-d", directory.toString(), copy.toString());
        if (status != 0) {
            throw outOfDate("the result does not compile:\n" + errors);
        }
    }

    private String applyTo(String source) {
        String edited = source;
        for (Edit edit : edits) {
            List<MatchResult> places = edit.placesIn(edited);
            if (places.size() != 1) {
                throw outOfDate("`" + edit.before().strip() + "` occurs " + places.size() + " times");
            }
            MatchResult place = places.getFirst();
            edited = edited.substring(0, place.start()) + edit.after() + edited.substring(place.end());
        }
        return edited;
    }

    private Path find(Path home) throws IOException {
        try (Stream<Path> files = Stream.concat(
                Files.walk(home.resolve("engine/src/main/java")),
                Files.walk(home.resolve("api/src/main/java/dev/tidewater/api/flow")))) {
            List<Path> found =
                    files.filter(file -> file.endsWith(className + ".java")).toList();
            if (found.size() != 1) {
                throw outOfDate("the engine has " + found.size() + " classes of that name");
            }
            return found.getFirst();
        }
    }

    private AssertionError outOfDate(String why) {
        return new AssertionError("The bug " + name + " no longer applies to " + className + ": " + why
                + ". Edit its entry in verify/src/test/resources/" + CATALOGUE
                + " so that it breaks the same safeguard in the code as it is now.");
    }
}
