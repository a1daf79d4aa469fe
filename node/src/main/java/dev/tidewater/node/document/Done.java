package dev.tidewater.node.document;

/** What commands that have little to say print with {@code --json}. */
public final class Done {
    private Done() {}

    public record Stopped(int stoppedProcesses) {}

    public record Upgraded(long millis) {}

    public record Certified(String secrets) {}
}
