package dev.tidewater.verify.chaos.check;

import java.util.ArrayList;
import java.util.List;

/** What one checker looked at, and what it found wrong. */
public final class Findings {
    private static final int EXAMPLES = 5;
    private static final int MAX_PART_LENGTH = 1500;

    private final List<String> examples = new ArrayList<>();
    private long checks;
    private long violations;

    /** The message is the concatenation of its parts, made only if it is needed. */
    public void require(boolean holds, Object... message) {
        checks++;
        if (!holds && violations++ < EXAMPLES) {
            StringBuilder text = new StringBuilder();
            for (Object part : message) {
                String whole = String.valueOf(part);
                text.append(whole.length() > MAX_PART_LENGTH ? whole.substring(0, MAX_PART_LENGTH) + "..." : whole);
            }
            examples.add(text.toString());
        }
    }

    long checks() {
        return checks;
    }

    long violations() {
        return violations;
    }

    List<String> examples() {
        return examples;
    }
}
