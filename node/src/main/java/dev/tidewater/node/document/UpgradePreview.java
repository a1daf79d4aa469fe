package dev.tidewater.node.document;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What {@code upgrade --dry-run} prints.
 *
 * @param changesGraph whether the job would pause, and all its workers be replaced together
 * @param refusal what the two versions' declarations show to be in the way. A trial on the stored state may find more
 */
public record UpgradePreview(
        List<String> kept, List<String> added, List<String> dropped, boolean changesGraph, Optional<String> refusal) {
    public String describe() {
        return lines("kept", kept)
                + lines("new", added)
                + lines("dropped", dropped)
                + (changesGraph
                        ? "The graph changes, so the job pauses briefly.\n"
                        : "The graph stays, so the job does not pause.\n");
    }

    private static String lines(String fate, List<String> parts) {
        return parts.stream().map(part -> "%-8s %s%n".formatted(fate, part)).collect(Collectors.joining());
    }
}
