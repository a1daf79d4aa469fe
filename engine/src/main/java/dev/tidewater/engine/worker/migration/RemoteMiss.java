package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.storage.cell.Page;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A load that an earlier owner can answer, and so can the range's runs. Only the first answer is passed on. */
final class RemoteMiss {
    /** One try at reading it from the runs, which may be only in the store. It ends by calling one of the last two. */
    interface Fallback {
        void read(BooleanSupplier isWanted, Consumer<List<Page>> then, Runnable tryAgain);
    }

    final Request.Touch touch;
    final int hash;

    /** Whether its source is asked only for what it has in memory of the key, which may be nothing. */
    final boolean wantsBrief;

    final Fallback fallback;
    long sinceNanos;
    boolean isHedged;
    private @Nullable Consumer<List<Page>> then;

    RemoteMiss(Request.Touch touch, int hash, boolean wantsBrief, Fallback fallback, Consumer<List<Page>> then) {
        this.wantsBrief = wantsBrief;
        this.touch = touch;
        this.hash = hash;
        this.fallback = fallback;
        this.then = then;
    }

    boolean isOpen() {
        return then != null;
    }

    void answer(List<Page> pages) {
        Consumer<List<Page>> waiter = then;
        then = null;
        if (waiter != null) {
            waiter.accept(pages);
        }
    }
}
