package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.time.ticks.Tick;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads the topic of ticks for all of a term's ranges, in pages of a fixed number of offsets. It keeps the pages that were used last.
 *
 * <p>Ticks that exist are waited for, however long they cannot be read, since without them a backlog would get other answers. There are none if
 * the topic is missing, or if the job may not even describe it, for then it may not write it either.
 */
public final class TickPages {
    static final int TICKS_PER_PAGE = 32;

    /** A shorter wait is no news. */
    private static final long REPORT_AFTER_NANOS = Duration.ofSeconds(3).toNanos();

    static final int MAX_BYTES = 16 << 20;

    /** The objects of a tick take at most so many times its bytes in the log. */
    private static final int DECODED_FACTOR = 16;

    private static final int MAX_LOADS = 4;
    private static final int MIN_READ_BYTES = 16 << 10;

    private static final Log.Extent NO_TICKS = new Log.Extent(0, 0);

    /** @param untilOffset where it ended when it was read. The topic's last page grows */
    private record Page(List<Tick> ticks, long untilOffset, int bytes) {}

    private static final class OpenCall {
        final long sinceNanos;
        String failure = "Kafka does not answer";

        OpenCall(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }
    }

    private final Ports ports;
    private final Partition log;
    private final String instance;
    private final SequencedMap<Long, Page> cache = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private final SequencedMap<Long, List<Consumer<List<Tick>>>> wanted = new LinkedHashMap<>();
    private final List<Long> loading = new ArrayList<>();
    private final List<OpenCall> openCalls = new ArrayList<>();
    private List<Runnable> awaitingExtent = new ArrayList<>();
    private Log.Extent extent = NO_TICKS;
    private long cachedBytes;
    private int readBytes = MIN_READ_BYTES;
    private boolean isAskingExtent;
    private boolean isMissing;

    /** The answer that the topic is missing serves for twice the time that it took, which is enough to get the next. */
    private long freshUntilNanos;

    TickPages(Ports ports, Partition log, String instance) {
        this.instance = instance;
        this.ports = ports;
        this.log = log;
    }

    /** Whether Kafka last said that the job has no such topic. */
    boolean isMissing() {
        return isMissing;
    }

    /** For a range that waits for ticks. */
    Optional<Problem> problem() {
        return openCalls.stream()
                .filter(call -> ports.loop().nanos() - call.sinceNanos >= REPORT_AFTER_NANOS)
                .findFirst()
                .map(call -> KafkaProblem.TICKS_UNREAD.of(
                        log.topic(),
                        ("its backlog waits until it can read topic %s, which says when each record arrived: %s."
                                        + " Give the job's Kafka user READ on that topic, or mend its brokers")
                                .formatted(log.topic(), call.failure)));
    }

    long firstPage() {
        return extent.start() / TICKS_PER_PAGE;
    }

    /** It is before the first if no ticks are known. */
    long lastPage() {
        return extent.end() == extent.start() ? firstPage() - 1 : (extent.end() - 1) / TICKS_PER_PAGE;
    }

    /**
     * Finds out where the topic ends now. Kafka is slow to say that a topic is missing, and a backlog cannot wait for that at each batch. So a
     * fresh answer of that kind serves while the next one is on its way.
     */
    void refresh(Runnable then) {
        if (isMissing && ports.loop().nanos() - freshUntilNanos < 0) {
            if (!isAskingExtent) {
                awaitingExtent.add(() -> {});
                askExtent();
            }
            then.run();
        } else {
            awaitingExtent.add(then);
            askExtent();
        }
    }

    /** Answers at once if it can. What has expired or is damaged is left out. */
    void page(long number, Consumer<List<Tick>> then) {
        Page page = cache.get(number);
        if (page != null && page.untilOffset() >= endOf(number)) {
            then.accept(page.ticks());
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
        this.<Log.Extent>persist(Set.of(Result.Fault.UNAVAILABLE), this::estimateExtent, result -> {
            isAskingExtent = false;
            isMissing = result instanceof Result.Failed;
            onExtent(result instanceof Result.Ok<Log.Extent>(Log.Extent found) ? found : NO_TICKS);
            covered.forEach(Runnable::run);
            askExtent();
        });
    }

    private void estimateExtent(Consumer<Result<Log.Extent>> then) {
        long askedNanos = ports.loop().nanos();
        ports.log().estimateExtent(log, result -> {
            long nowNanos = ports.loop().nanos();
            boolean saysMissing =
                    result instanceof Result.Failed<Log.Extent> failed && failed.fault() != Result.Fault.UNAVAILABLE;
            freshUntilNanos = nowNanos + (saysMissing ? 2 * (nowNanos - askedNanos) : 0);
            then.accept(result);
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
        if (offset >= endOf(number)) {
            finish(number, sofar);
            return;
        }
        Set<Result.Fault> passing = Set.of(Result.Fault.UNAVAILABLE, Result.Fault.DENIED);
        this.<Records>persist(passing, answer -> ports.log().read(log, offset, readBytes, answer), result -> {
            switch (result) {
                case Result.Ok<Records>(Records records)
                when records.nextOffset() > offset -> readOn(number, extended(number, sofar, records));
                // A broker that is behind has no more.
                case Result.Ok<Records> _ -> finish(number, sofar);
                case Result.Failed<Records> _ -> {
                    // These offsets have expired or are damaged, which says nothing of the other pages.
                    Page rest = new Page(sofar.ticks(), endOf(number), sofar.bytes());
                    refresh(() -> finish(number, rest));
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

    /** Repeats a call for as long as it fails in one of some ways. */
    private <T> void persist(Set<Result.Fault> passing, Consumer<Consumer<Result<T>>> call, Consumer<Result<T>> then) {
        OpenCall open = new OpenCall(ports.loop().nanos());
        openCalls.add(open);
        new Backoff(ports.loop())
                .<Result<T>>persist(
                        answer -> call.accept(result -> {
                            if (result instanceof Result.Failed<T> failed && passing.contains(failed.fault())) {
                                open.failure = failed.detail();
                                answer.accept(Result.failed(Result.Fault.UNAVAILABLE, failed.detail()));
                            } else {
                                answer.accept(Result.ok(result));
                            }
                        }),
                        result -> {
                            openCalls.remove(open);
                            then.accept(result);
                        });
    }
}
