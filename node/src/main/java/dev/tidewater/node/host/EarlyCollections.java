package dev.tidewater.node.host;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.tidewater.engine.port.Loop;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Starts G1's marking while the engine has time for it.
 *
 * <p>Left alone, G1 marks when the old generation crosses a threshold. Most of what takes it there comes in bursts, such as a
 * move's working set, so marking would take a core in just the seconds that can least spare one. Collecting early keeps room for
 * a whole burst below that threshold. See journal/decisions/collector.md.
 */
final class EarlyCollections {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final double CALM_IDLE_SHARE = 0.7;
    private static final int CALM_CHECKS = 3;
    /** A job that turns its cache over all the time gains nothing, and this bounds what it pays. */
    private static final Duration MIN_PAUSE = Duration.ofSeconds(30);
    /** It collects when this part of the free heap has filled. */
    private static final int FREE_PARTS = 5;

    private final Loop loop;
    private final LongSupplier oldBytes;
    private final long heapBytes;
    private final Runnable collect;
    private long checkedNanos;
    private long idleAtCheckNanos;
    private long collectedNanos;
    private int calmChecks;
    /** The least that the old generation has held since the last collection, which is about what was live. */
    private long leastOldBytes = Long.MAX_VALUE;

    EarlyCollections(Loop loop, LongSupplier oldBytes, long heapBytes, Runnable collect) {
        this.loop = loop;
        this.oldBytes = oldBytes;
        this.heapBytes = heapBytes;
        this.collect = collect;
        this.checkedNanos = loop.nanos();
        this.idleAtCheckNanos = loop.idleNanos();
        this.collectedNanos = loop.nanos() - MIN_PAUSE.toNanos();
    }

    /** Does nothing with another collector, or if asking for a collection would stop the world. */
    static void start(Loop loop) {
        Optional<MemoryPoolMXBean> old = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("G1 Old Gen"))
                .findFirst();
        if (old.isPresent() && isOn("ExplicitGCInvokesConcurrent")) {
            EarlyCollections collections = new EarlyCollections(
                    loop,
                    () -> old.get().getUsage().getUsed(),
                    Runtime.getRuntime().maxMemory(),
                    System::gc);
            Thread.ofPlatform().name("early-collections").daemon().start(collections::run);
        }
    }

    void check() {
        long nowNanos = loop.nanos();
        long idleNanos = loop.idleNanos();
        boolean isCalm = idleNanos - idleAtCheckNanos >= CALM_IDLE_SHARE * (double) (nowNanos - checkedNanos);
        calmChecks = isCalm ? calmChecks + 1 : 0;
        checkedNanos = nowNanos;
        idleAtCheckNanos = idleNanos;

        long usedBytes = oldBytes.getAsLong();
        leastOldBytes = Math.min(leastOldBytes, usedBytes);
        if (calmChecks >= CALM_CHECKS
                && nowNanos - collectedNanos >= MIN_PAUSE.toNanos()
                && usedBytes - leastOldBytes > (heapBytes - leastOldBytes) / FREE_PARTS) {
            collect.run();
            collectedNanos = loop.nanos();
            leastOldBytes = Long.MAX_VALUE;
        }
    }

    private void run() {
        try {
            while (true) {
                Thread.sleep(INTERVAL);
                check();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean isOn(String flag) {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return Boolean.parseBoolean(jvm.getVMOption(flag).getValue());
    }
}
