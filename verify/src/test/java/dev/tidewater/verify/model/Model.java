package dev.tidewater.verify.model;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A Promela file, and the safeguards that it declares at its top. */
record Model(Path file, List<Safeguard> safeguards) {
    private static final Pattern LIST = Pattern.compile("mtype = \\{\n(.*?)\n}", Pattern.DOTALL);
    private static final Pattern ENTRY = Pattern.compile("\\s*(\\w+),?\\s+// without it: (.+)");

    /** @param protects the promise that breaks without it, or Spin's words for a livelock */
    record Safeguard(String name, String protects) {
        boolean preventsLivelock() {
            return protects.equals("non-progress cycle");
        }
    }

    static List<Model> allIn(Path directory) throws IOException {
        List<Model> models = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.sorted().toList()) {
                if (file.toString().endsWith(".pml")) {
                    models.add(read(file));
                }
            }
        }
        return models;
    }

    String name() {
        return file.getFileName().toString();
    }

    private static Model read(Path file) throws IOException {
        Matcher list = LIST.matcher(Files.readString(file));
        if (!list.find()) {
            throw new IOException(file + " lists no safeguards. Declare them in an mtype, one on each line.");
        }
        List<Safeguard> safeguards = new ArrayList<>();
        for (String line : list.group(1).lines().toList()) {
            Matcher entry = ENTRY.matcher(line);
            if (!entry.matches()) {
                throw new IOException(file + ": end the line '" + line.strip() + "' with '// without it: PROMISE'.");
            }
            safeguards.add(new Safeguard(entry.group(1), entry.group(2)));
        }
        return new Model(file, safeguards);
    }
}
