package dev.tidewater.engine.worker.call;

import java.util.List;
import java.util.regex.Pattern;

/** Says where the job's own code is, for an operator. */
public final class JobFrames {
    private static final int MAX_FRAMES = 16;
    private static final Pattern NOT_THE_JOBS =
            Pattern.compile("(java|jdk|sun|dev\\.tidewater\\.(api|engine|adapters))\\..*");

    private JobFrames() {}

    /** Innermost first. */
    public static List<String> of(List<StackTraceElement> frames) {
        return frames.stream()
                .filter(frame -> !NOT_THE_JOBS.matcher(frame.getClassName()).matches())
                .limit(MAX_FRAMES)
                .map(frame -> "%s.%s(%s:%d)"
                        .formatted(
                                frame.getClassName(),
                                frame.getMethodName(),
                                frame.getFileName(),
                                frame.getLineNumber()))
                .toList();
    }
}
