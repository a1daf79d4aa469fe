package dev.tidewater.verify.sim.world;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.io.PrintWriter;
import org.slf4j.LoggerFactory;

/** Prints log lines stamped with simulated time and with the node that wrote them. */
public final class Trace extends AppenderBase<ILoggingEvent> {
    private final Timeline timeline;
    private final PrintWriter out;

    private Trace(Timeline timeline, PrintWriter out) {
        this.timeline = timeline;
        this.out = out;
    }

    public static void silence() {
        root().setLevel(Level.OFF);
    }

    /** Takes over this JVM's logging, so only one run can be traced at a time. */
    public static void follow(Timeline timeline, PrintWriter out) {
        Trace trace = new Trace(timeline, out);
        trace.setContext(root().getLoggerContext());
        trace.start();
        root().detachAndStopAllAppenders();
        root().addAppender(trace);
        root().setLevel(Level.DEBUG);
    }

    private static Logger root() {
        return (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    }

    @Override
    protected void append(ILoggingEvent event) {
        String source = event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1);
        out.printf(
                "%10.6f %-8s %-5s %s: %s%n",
                timeline.now() / 1e9, timeline.speaker(), event.getLevel(), source, event.getFormattedMessage());
    }
}
