package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.Remedy;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The body of {@code POST /v1/reset-input}.
 *
 * @param stage may be left out if the job has only one
 * @param to {@code earliest}, {@code latest}, {@code past-gaps}, or offsets by partition such as {@code 0=120,3=75}
 */
public record ResetInput(Optional<String> stage, String to, Optional<Boolean> confirm) implements RemedyRequest {
    public static final String PATH = "/v1/reset-input";

    @Override
    public Remedy toRemedy() {
        boolean pastGaps = to.equals(Remedy.ResetInput.PAST_GAPS);
        List<InputState.Position> offsets = pastGaps || to.equals("earliest") || to.equals("latest")
                ? List.of()
                : Stream.of(to.split(",", -1)).map(ResetInput::positionOf).toList();
        return new Remedy.ResetInput(stage.orElse(""), to.equals("latest"), offsets, pastGaps);
    }

    private static InputState.Position positionOf(String text) {
        if (!text.matches("\\d{1,9}=\\d{1,18}")) {
            throw new IllegalArgumentException(
                    "say where to go on: earliest, latest, past-gaps, or PARTITION=OFFSET with commas between several");
        }
        int at = text.indexOf('=');
        return new InputState.Position(Integer.parseInt(text.substring(0, at)), Long.parseLong(text.substring(at + 1)));
    }
}
