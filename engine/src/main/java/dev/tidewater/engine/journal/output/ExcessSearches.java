package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Makes searches past {@link SequenceEnd}s take turns. A fleet that stops needs one for every worker and output partition. All that
 * wait for one partition begin together, so that the log can read its records once for them all. While a
 * partition does not answer, one of its searches at a time is made, and the others wait.
 */
public final class ExcessSearches {
    /** The last partition to get its turn may add one for each term. */
    private static final int MAX_AT_ONCE = 1_024;

    private record Search(
            Partition partition,
            Consumer<Consumer<Result<Integer>>> call,
            BooleanSupplier isWanted,
            Consumer<Result<Integer>> then) {}

    /**
     * The searches of a partition that does not answer. Only an answer ends it. That none is held says nothing, since callers wait
     * before they ask again, and each would then begin a new outage with the shortest delay.
     */
    private static final class Outage {
        final Deque<Search> held = new ArrayDeque<>();
        final Backoff backoff;

        /** The delay has passed with no search to make, so the next one need not wait. */
        boolean isDue;

        Outage(Backoff backoff) {
            this.backoff = backoff;
        }
    }

    private final Ports ports;
    private final SequencedMap<Partition, List<Search>> waiting = new LinkedHashMap<>();
    private final Map<Partition, Outage> outages = new HashMap<>();
    private int running;

    public ExcessSearches(Ports ports) {
        this.ports = ports;
    }

    /** As {@link SequenceEnd#findExcess}, but with no answer if it is not wanted when its turn comes. */
    public void add(SequenceEnd end, boolean readsRecords, BooleanSupplier isWanted, Consumer<Result<Integer>> then) {
        enqueue(new Search(
                end.partition(), answer -> end.findExcess(ports.log(), readsRecords, answer), isWanted, then));
        startSome();
    }

    /** The same for {@link SequenceEnd#fenceAndFindExcess}. */
    public void addWithFence(SequenceEnd end, BooleanSupplier isWanted, Consumer<Result<Integer>> then) {
        enqueue(new Search(end.partition(), answer -> end.fenceAndFindExcess(ports.log(), answer), isWanted, then));
        startSome();
    }

    private void enqueue(Search search) {
        waiting.computeIfAbsent(search.partition(), _ -> new ArrayList<>()).add(search);
    }

    private void startSome() {
        while (running < MAX_AT_ONCE && !waiting.isEmpty()) {
            waiting.pollFirstEntry().getValue().forEach(this::start);
        }
    }

    private void start(Search search) {
        Partition partition = search.partition();
        Outage outage = outages.get(partition);
        if (outage != null) {
            outage.held.add(search);
            if (outage.isDue) {
                tryNext(partition, outage);
            }
        } else if (search.isWanted().getAsBoolean()) {
            run(search, result -> {
                if (isUnanswered(result) && !outages.containsKey(partition)) {
                    Outage begun = new Outage(new Backoff(ports.loop()));
                    outages.put(partition, begun);
                    tryLater(partition, begun);
                }
            });
        }
    }

    private void tryLater(Partition partition, Outage outage) {
        outage.backoff.retry("it does not answer", () -> tryNext(partition, outage));
    }

    private void tryNext(Partition partition, Outage outage) {
        Search next = outage.held.pollFirst();
        while (next != null && !next.isWanted().getAsBoolean()) {
            next = outage.held.pollFirst();
        }
        outage.isDue = next == null;
        if (next == null) {
            return;
        }
        run(next, result -> {
            if (isUnanswered(result)) {
                tryLater(partition, outage);
            } else {
                outages.remove(partition);
                outage.held.forEach(this::enqueue);
            }
        });
    }

    private void run(Search search, Consumer<Result<Integer>> first) {
        running++;
        search.call().accept(result -> {
            running--;
            first.accept(result);
            search.then().accept(result);
            startSome();
        });
    }

    private static boolean isUnanswered(Result<Integer> result) {
        return result instanceof Result.Failed<Integer> failed && failed.fault() == Result.Fault.UNAVAILABLE;
    }
}
