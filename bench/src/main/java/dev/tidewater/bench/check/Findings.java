package dev.tidewater.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The wrong and missing answers of a run: how many, and the first few in words. Safe for any thread. */
public final class Findings {
    private static final int EXAMPLES = 10;

    private final List<String> examples = new ArrayList<>();
    private final List<String> missingExamples = new ArrayList<>();
    private long count;
    private long missing;

    public synchronized void add(String finding) {
        count++;
        if (examples.size() < EXAMPLES) {
            examples.add(finding);
        }
    }

    /** For what a later answer could still have put right. */
    synchronized void addMissing(String finding) {
        count++;
        if (missing++ < EXAMPLES) {
            missingExamples.add(finding);
        }
    }

    public synchronized long count() {
        return count;
    }

    /** How many of those are only missing. */
    public synchronized long missing() {
        return missing;
    }

    /** The missing ones come last. */
    public synchronized List<String> examples() {
        return Stream.concat(examples.stream(), missingExamples.stream())
                .limit(EXAMPLES)
                .toList();
    }
}
