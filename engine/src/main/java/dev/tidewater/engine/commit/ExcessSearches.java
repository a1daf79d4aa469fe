package dev.tidewater.engine.commit;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Result;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Makes searches past {@link SequenceEnd}s take turns. A fleet that stops needs one for every worker and output partition. */
public final class ExcessSearches {
    private static final int MOST_AT_ONCE = 1_024;

    private record Search(
            SequenceEnd end, boolean readsRecords, BooleanSupplier isWanted, Consumer<Result<Integer>> then) {}

    private final Log log;
    private final Deque<Search> waiting = new ArrayDeque<>();
    private int running;

    public ExcessSearches(Log log) {
        this.log = log;
    }

    /** As {@link SequenceEnd#findExcess}, but with no answer if it is not wanted when its turn comes. */
    public void add(SequenceEnd end, boolean readsRecords, BooleanSupplier isWanted, Consumer<Result<Integer>> then) {
        waiting.add(new Search(end, readsRecords, isWanted, then));
        startSome();
    }

    private void startSome() {
        while (running < MOST_AT_ONCE && !waiting.isEmpty()) {
            Search search = waiting.removeFirst();
            if (search.isWanted().getAsBoolean()) {
                running++;
                search.end().findExcess(log, search.readsRecords(), result -> {
                    running--;
                    search.then().accept(result);
                    startSome();
                });
            }
        }
    }
}
