package dev.tidewater.node.cli;

import java.io.Console;
import java.io.PrintStream;
import java.time.Duration;

/** On a terminal, one line that is drawn over and over below the others. Anywhere else, a plain line each second. */
final class StatusLine implements AutoCloseable {
    private static final String ERASE = "\r\033[K";

    /** A line that wrapped could not be erased. */
    private static final String UNWRAPPED = "\033[?7l%s\033[?7h";

    private static final long PLAIN_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final PrintStream out;
    private final boolean terminal;
    private long shownNanos = System.nanoTime();

    @SuppressWarnings("SystemConsoleNull") // It is null again since Java 25, when there is no terminal.
    StatusLine(PrintStream out) {
        Console console = System.console();
        this.out = out;
        this.terminal = console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
    }

    boolean isOnTerminal() {
        return terminal;
    }

    void show(String text) {
        if (terminal) {
            out.print(ERASE + UNWRAPPED.formatted(text));
            out.flush();
        } else if (System.nanoTime() - shownNanos >= PLAIN_INTERVAL_NANOS) {
            shownNanos = System.nanoTime();
            out.println(text);
        }
    }

    void keep(String text) {
        out.println((terminal ? ERASE : "") + text);
    }

    @Override
    public void close() {
        out.print(terminal ? ERASE : "");
        out.flush();
    }
}
