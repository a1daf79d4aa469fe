package dev.tidewater.engine.time.ticks;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends one node's ticks. Of a series with the same ends it writes the first two and the last, so an idle job writes nothing.
 * The second shows that later records arrived after all that the first had, even if the last is never written.
 *
 * <p>It sends no tick twice, since one that came much later would be in the way of a search. A lost tick only widens a window.
 *
 * <p>Appends that are in flight together can change places, so no tick is sent until Kafka has answered for the last of a series. A range that found
 * a later tick without that one would take the whole quiet time for a gap.
 */
public final class TickWriter {
    private static final int MAX_APPENDS_IN_FLIGHT = 16;

    /** Appends have failed since a time. */
    public record Trouble(long sinceNanos, String detail) {}

    private record Due(Tick tick, boolean endsASeries) {}

    private final Ports ports;
    private final Partition log;
    private @Nullable Tick last;
    private int repeats;

    /** With those that wait to be sent. */
    private int inFlight;

    private final Deque<Due> queue = new ArrayDeque<>();
    private boolean isEndInFlight;

    private Optional<Trouble> trouble = Optional.empty();

    public TickWriter(Ports ports, Partition log) {
        this.ports = ports;
        this.log = log;
    }

    void write(Tick tick) {
        boolean isRepeat = last != null && tick.hasSameEnds(last);
        if (!isRepeat && last != null && repeats > 1) {
            append(new Due(last, true));
        }
        // While appends fail, the series begins again with each tick.
        repeats = isRepeat && trouble.isEmpty() ? Math.min(repeats + 1, 2) : 0;
        last = tick;
        if (repeats <= 1) {
            append(new Due(tick, false));
        }
    }

    /** Answers with the last tick in the topic, if that ends in one. */
    public void readLast(Consumer<Optional<Tick>> then, Runnable otherwise) {
        new LastTick(ports.log(), log).readIfNew(then, detail -> {
            onFailure(detail);
            otherwise.run();
        });
    }

    public Optional<Trouble> trouble() {
        return trouble;
    }

    private void append(Due due) {
        if (inFlight == MAX_APPENDS_IN_FLIGHT) {
            onFailure("its leader is slow to answer");
            return;
        }
        inFlight++;
        queue.add(due);
        sendQueued();
    }

    private void sendQueued() {
        while (!isEndInFlight && !queue.isEmpty()) {
            Due due = queue.removeFirst();
            isEndInFlight = due.endsASeries();
            ports.log().append(log, Tick.FORMAT.encode(due.tick()), result -> {
                inFlight--;
                isEndInFlight &= !due.endsASeries();
                switch (result) {
                    case Result.Ok<Long> _ -> trouble = Optional.empty();
                    case Result.Failed<Long> failed -> onFailure(failed.detail());
                }
                sendQueued();
            });
        }
    }

    private void onFailure(String detail) {
        long sinceNanos = trouble.map(Trouble::sinceNanos).orElse(ports.loop().nanos());
        trouble = Optional.of(new Trouble(sinceNanos, detail));
    }
}
