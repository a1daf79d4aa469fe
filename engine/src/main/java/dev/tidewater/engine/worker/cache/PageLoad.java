package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.state.Loaded;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** One query on its way to a {@link PageSource}, with all who wait for the name at which it starts. */
final class PageLoad {
    private final PageQuery query;

    /** The last commit whose writes the answer is sure to hold. Later writes stay in memory until it has come. */
    final long holdsThrough;

    final List<Consumer<Loaded>> waiters = new ArrayList<>(1);
    boolean mustCache;

    /** See {@link PageSource#loadBrief}. */
    boolean wantsBrief;

    /** See {@link RangeCache#loadToSend}. */
    boolean isOnlyToSend;

    PageLoad(PageQuery query, long holdsThrough) {
        this.query = query;
        this.holdsThrough = holdsThrough;
    }

    boolean startsLike(PageQuery other) {
        return query.backward() == other.backward()
                && (other.backward()
                        ? Arrays.equals(query.until(), other.until())
                        : Arrays.equals(query.from(), other.from()));
    }
}
