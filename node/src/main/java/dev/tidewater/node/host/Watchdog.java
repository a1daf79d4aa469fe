package dev.tidewater.node.host;

import dev.tidewater.engine.protocol.CallSite;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when a node's engine thread does not come back, and says where it is. It only tells the operator: a worker's
 * {@code CallWatch} acts on it. It counts its own looks rather than time, so a pause of the whole process is not mistaken for this.
 */
final class Watchdog {
    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(250);
    private static final int LOOKS_UNTIL_STUCK = 8;
    private static final int LOOKS_PER_REPORT = 4;
    private static final int LOOKS_PER_LOG_LINE = 240;
    private static final Pattern NOT_THE_JOBS = Pattern.compile("(java|jdk|sun)\\..*");

    private final Thread engine;
    private final Supplier<Duration> stall;
    private final Supplier<Optional<CallSite>> running;
    private final BiConsumer<Optional<CallSite>, String> report;
    private int looks;
    private Optional<CallSite> lastSite = Optional.empty();
    private Optional<CallSite> loggedSite = Optional.empty();
    private String frame = "";

    /**
     * @param stall how long the engine has left a probe unanswered; each call sends another if it has not
     * @param report is told each second what the engine is stuck on, if that is one call of the job's, and at which frame
     */
    Watchdog(
            Thread engine,
            Supplier<Duration> stall,
            Supplier<Optional<CallSite>> running,
            BiConsumer<Optional<CallSite>, String> report) {
        this.engine = engine;
        this.stall = stall;
        this.running = running;
        this.report = report;
    }

    void start() {
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("watchdog").daemon().factory())
                .scheduleWithFixedDelay(this::look, 0, LOOK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    void look() {
        Duration stalled = stall.get();
        if (stalled.isZero()) {
            if (looks >= LOOKS_UNTIL_STUCK) {
                LOG.info("The engine's thread is running again");
            }
            looks = 0;
            return;
        }
        if (++looks % LOOKS_PER_REPORT != 0) {
            return;
        }
        // Many slow calls in a row are not one that hangs, and none of them is to be named for skipping.
        Optional<CallSite> now = running.get();
        Optional<CallSite> site = now.equals(lastSite) ? now : Optional.empty();
        lastSite = now;
        if (looks >= LOOKS_UNTIL_STUCK) {
            if (looks % LOOKS_PER_LOG_LINE == LOOKS_UNTIL_STUCK || !site.equals(loggedSite)) {
                log(site, stalled);
            }
            report.accept(site, frame);
        }
    }

    private void log(Optional<CallSite> site, Duration stalled) {
        List<StackTraceElement> stack = List.of(engine.getStackTrace());
        loggedSite = site;
        frame = stack.stream()
                .filter(element -> !NOT_THE_JOBS.matcher(element.getClassName()).matches())
                .findFirst()
                .map(element -> "%s.%s(%s:%d)"
                        .formatted(
                                element.getClassName(),
                                element.getMethodName(),
                                element.getFileName(),
                                element.getLineNumber()))
                .orElse("an unknown place");
        Throwable where = new Throwable("it is here");
        where.setStackTrace(stack.toArray(StackTraceElement[]::new));
        LOG.warn(
                "The engine's thread has been stuck for {} s{}",
                stalled.toSeconds(),
                site.map(it -> " in the job's code on " + it).orElse(""),
                where);
    }
}
