package dev.tidewater.node.host;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import dev.tidewater.node.drill.Drill;
import org.slf4j.LoggerFactory;

/**
 * One line an event on standard output, at the level that {@code TIDEWATER_LOG} names. This is code, not a logback.xml,
 * which would impose itself on every module that depends on this one.
 */
final class Logs {
    /**
     * Nodes may be in different time zones. A reject's reason or an exception may quote its record, which must not forge a
     * line, so every line of a stack trace is indented.
     */
    static final String PATTERN = "%d{yyyy-MM-dd HH:mm:ss.SSSXXX} %-5level %logger{0}: %replace(%msg){'\\p{Cc}', ' '}%n"
            + "%replace(%replace(%ex){'[\\p{Cc}&&[^\\n\\t]]', ' '}){'(?md)^(?=.)', '    '}%nopex";

    private static final String KAFKA = "org.apache.kafka";
    private static final int QUEUED_LINES = 8192;

    private Logs() {}

    static void start() {
        LoggerContext context = context();
        context.reset();
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.WARN);
        root.addAppender(appender(context));
        // TIDEWATER_LOG=debug logs the engine's details. Off by default, since that is much more to write and to
        // read. Turn it on to trace a slow move or a stall. Neither its gain nor its cost was measured. See
        // journal/decisions/quarter-hour.md.
        context.getLogger("dev.tidewater").setLevel(Level.toLevel(System.getenv("TIDEWATER_LOG"), Level.INFO));
        context.getLogger(KAFKA).setLevel(Level.OFF);
        // It warns on a machine that has only loopback, about an id that nothing here uses.
        context.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    }

    /** While a node starts, it says what is wrong with Kafka in one line of its own. */
    static void includeKafkaWarnings() {
        context().getLogger(KAFKA).setLevel(Level.WARN);
    }

    /** Writes what is queued, and nothing after it. */
    static void flush() {
        context().stop();
    }

    private static AsyncAppender appender(LoggerContext context) {
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern(PATTERN);
        encoder.start();
        ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
        console.setContext(context);
        console.setEncoder(encoder);
        console.start();
        // A busy disk may cost lines, but it must never stall the engine's loop.
        AsyncAppender queue = new AsyncAppender();
        queue.setContext(context);
        queue.setQueueSize(QUEUED_LINES);
        queue.setNeverBlock(true);
        queue.addAppender(console);
        queue.addFilter(new Filter<>() {
            /** What the engine says while it warms up is about a cluster that does not exist. */
            @Override
            public FilterReply decide(ILoggingEvent event) {
                return event.getThreadName().startsWith(Drill.NAME) || isFailedDial(event)
                        ? FilterReply.DENY
                        : FilterReply.NEUTRAL;
            }
        });
        queue.start();
        return queue;
    }

    /** Kafka's client logs each of some twenty dials a second. A node says by itself, twice a minute, that a broker is out of reach. */
    private static boolean isFailedDial(ILoggingEvent event) {
        return event.getLoggerName().equals(KAFKA + ".clients.NetworkClient")
                && (event.getMessage().contains("could not be established")
                        || event.getMessage().contains("Error connecting to node"));
    }

    private static LoggerContext context() {
        return (LoggerContext) LoggerFactory.getILoggerFactory();
    }
}
