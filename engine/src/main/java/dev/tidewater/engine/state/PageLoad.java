package dev.tidewater.engine.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One query on its way to a {@link PageSource}, with all who wait for the name at which it starts. */
final class PageLoad {
    final byte[] from;

    /** The last commit whose writes the answer is sure to hold. Later writes stay in memory until it has come. */
    final long holdsThrough;

    final List<Consumer<LoadedPages>> waiters = new ArrayList<>(1);
    boolean mustCache;

    PageLoad(byte[] from, long holdsThrough) {
        this.from = from;
        this.holdsThrough = holdsThrough;
    }
}
