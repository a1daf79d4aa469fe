package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.time.ticks.Tick;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the topic of ticks for all of a term's ranges, in pages of a fixed number of offsets. It keeps the pages that were used last.
 *
 * <p>Ticks that cannot be read never stop a job. It gives up at once if Kafka refuses, and after {@link #PATIENCE} if Kafka does not answer. From
 * then on it answers that there are none, until a question that nobody waits for has got through.
 */
public final class TickPages {
    private static final Logger LOG = LoggerFactory.getLogger(TickPages.class);

    static final int TICKS_PER_PAGE = 32;

    /** Long enough for Kafka to replace a broker that died with the range's last owner. */
    static final Duration PATIENCE = Duration.ofSeconds(12);

    static final int MAX_BYTES = 16 << 20;

    /** The objects of a tick take at most so many times its bytes in the log. */
    private static final int DECODED_FACTOR = 16;

    private static final int MAX_LOADS = 4;
    private static final int MIN_READ_BYTES = 16 << 10;
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final Log.Extent NO_TICKS = new Log.Extent(0, 0);

    /** @param untilOffset where it ended when it was read. The topic's last page grows */
    private record Page(List<Tick> ticks, long untilOffset, int bytes) {}

    private final Ports ports;
    private final Partition log;
    private final String instance;
    private final SequencedMap<Long, Page> cache = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private final SequencedMap<Long, List<Consumer<List<Tick>>>> wanted = new LinkedHashMap<>();
    private final List<Long> loading = new ArrayList<>();
    private List<Runnable> awaitingExtent = new ArrayList<>();
    private Log.Extent extent = NO_TICKS;
    private long cachedBytes;
    private int readBytes = MIN_READ_BYTES;
    private boolean isAskingExtent;
    private boolean hasGivenUp;
    private long nextProbeNanos;

    TickPages(Ports ports, Partition log, String instance) {
        this.instance = instance;
        this.ports = ports;
        this.log = log;
    }

    boolean isOutOfReach() {
        return hasGivenUp;
    }

    long firstPage() {
        return extent.start() / TICKS_PER_PAGE;
    }

    /** It is before the first if no ticks are known. */
    long lastPage() {
        return extent.end() == extent.start() ? firstPage() - 1 : (extent.end() - 1) / TICKS_PER_PAGE;
    }

    /** Finds out where the topic ends now. */
    void refresh(Runnable then) {
        if (hasGivenUp) {
            probeIfDue();
            then.run();
            return;
        }
        awaitingExtent.add(then);
        askExtent();
    }

    /** Answers at once if it can. What could not be read is left out. */
    void page(long number, Consumer<List<Tick>> then) {
        Page page = cache.get(number);
        if (page != null && page.untilOffset() >= endOf(number)) {
            then.accept(page.ticks());
        } else if (hasGivenUp) {
            probeIfDue();
            then.accept(List.of());
        } else {
            wanted.computeIfAbsent(number, _ -> new ArrayList<>()).add(then);
            loadMore();
        }
    }

    private long endOf(long page) {
        return Math.min(extent.end(), (page + 1) * TICKS_PER_PAGE);
    }

    private void askExtent() {
        if (isAskingExtent || awaitingExtent.isEmpty()) {
            return;
        }
        isAskingExtent = true;
        List<Runnable> covered = awaitingExtent;
        awaitingExtent = new ArrayList<>();
        this.<Log.Extent>persist(answer -> ports.log().estimateExtent(log, answer), result -> {
            isAskingExtent = false;
            switch (result) {
                case Result.Ok<Log.Extent>(Log.Extent found) -> onExtent(found);
                case Result.Failed<Log.Extent> failed -> giveUp(failed.detail());
            }
            covered.forEach(Runnable::run);
            askExtent();
        });
    }

    private void onExtent(Log.Extent found) {
        if (found.end() < extent.end()) {
            // The topic was cut back or made anew, so its offsets are now those of other ticks.
            cache.clear();
            cachedBytes = 0;
        }
        extent = found;
    }

    private void probeIfDue() {
        if (ports.loop().nanos() < nextProbeNanos) {
            return;
        }
        nextProbeNanos = Long.MAX_VALUE;
        ports.log().estimateExtent(log, result -> {
            nextProbeNanos = ports.loop().nanos() + PROBE_INTERVAL.toNanos();
            if (result instanceof Result.Ok<Log.Extent>(Log.Extent found)) {
                hasGivenUp = false;
                onExtent(found);
            }
        });
    }

    private void loadMore() {
        for (long number : List.copyOf(wanted.keySet())) {
            if (loading.size() < MAX_LOADS && wanted.containsKey(number) && !loading.contains(number)) {
                loading.add(number);
                Page known = cache.get(number);
                long firstOffset = Math.max(extent.start(), number * TICKS_PER_PAGE);
                readOn(number, known != null ? known : new Page(List.of(), firstOffset, 0));
            }
        }
    }

    private void readOn(long number, Page sofar) {
        long offset = sofar.untilOffset();
        if (hasGivenUp || offset >= endOf(number)) {
            finish(number, sofar);
            return;
        }
        this.<Records>persist(answer -> ports.log().read(log, offset, readBytes, answer), result -> {
            switch (result) {
                case Result.Ok<Records>(Records records)
                when records.nextOffset() > offset -> readOn(number, extended(number, sofar, records));
                // A broker that is behind has no more.
                case Result.Ok<Records> _ -> finish(number, sofar);
                case Result.Failed<Records> failed -> {
                    if (failed.fault() == Result.Fault.UNAVAILABLE || failed.fault() == Result.Fault.DENIED) {
                        giveUp(failed.detail());
                        finish(number, sofar);
                    } else {
                        // These offsets have expired or are damaged, which says nothing of the other pages.
                        Page rest = new Page(sofar.ticks(), endOf(number), sofar.bytes());
                        refresh(() -> finish(number, rest));
                    }
                }
            }
        });
    }

    private Page extended(long number, Page sofar, Records records) {
        long endOffset = (number + 1) * TICKS_PER_PAGE;
        List<Tick> ticks = new ArrayList<>(sofar.ticks());
        int bytes = sofar.bytes();
        for (int i = 0; i < records.count() && records.offsets()[i] < endOffset; i++) {
            int length = records.valueLengths()[i];
            Optional<Tick> tick = Tick.at(records, i).filter(it -> it.instance().equals(instance));
            if (tick.isPresent()) {
                ticks.add(tick.get());
                bytes += DECODED_FACTOR * length;
                readBytes = Math.clamp((long) TICKS_PER_PAGE * length, MIN_READ_BYTES, 1 << 20);
            }
        }
        return new Page(List.copyOf(ticks), Math.min(records.nextOffset(), endOffset), bytes);
    }

    private void finish(long number, Page page) {
        Page replaced = cache.put(number, page);
        cachedBytes += weightOf(page) - (replaced == null ? 0 : weightOf(replaced));
        while (cachedBytes > MAX_BYTES && cache.size() > 1) {
            Map.Entry<Long, Page> eldest = cache.pollFirstEntry();
            cachedBytes -= weightOf(eldest.getValue());
        }
        loading.remove(number);
        List<Consumer<List<Tick>>> waiting = wanted.remove(number);
        if (waiting != null) {
            waiting.forEach(then -> then.accept(page.ticks()));
        }
        loadMore();
    }

    /** An empty page takes room too. */
    private static int weightOf(Page page) {
        return page.bytes() + 1024;
    }

    private void giveUp(String why) {
        if (!hasGivenUp && nextProbeNanos == 0) {
            LOG.warn("Cannot read {}, so backlogs go by their timestamps until that is mended: {}", log.topic(), why);
        }
        hasGivenUp = true;
        nextProbeNanos = Math.max(nextProbeNanos, ports.loop().nanos() + PROBE_INTERVAL.toNanos());
    }

    /** Repeats a call while Kafka is unavailable. It answers once, within its patience. */
    private <T> void persist(Consumer<Consumer<Result<T>>> call, Consumer<Result<T>> then) {
        boolean[] isOver = {false};
        Consumer<Result<T>> once = result -> {
            if (!isOver[0]) {
                isOver[0] = true;
                then.accept(result);
            }
        };
        Runnable timeOut = () -> once.accept(
                Result.failed(Result.Fault.UNAVAILABLE, "Kafka has not answered for " + PATIENCE.toSeconds() + " s"));
        ports.loop().schedule(PATIENCE, timeOut);
        new Backoff(ports.loop())
                .<Result<T>>persist(
                        answer -> call.accept(result -> answer.accept(
                                !isOver[0]
                                                && !hasGivenUp
                                                && result instanceof Result.Failed<T> failed
                                                && failed.fault() == Result.Fault.UNAVAILABLE
                                        ? Result.failed(failed.fault(), failed.detail())
                                        : Result.ok(result))),
                        once);
    }
}
