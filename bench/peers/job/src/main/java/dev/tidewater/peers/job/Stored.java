package dev.tidewater.peers.job;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a peer holds for the meter in hand: a head record, and numbered pages of history. */
public interface Stored {
    byte @Nullable [] head() throws IOException;

    byte @Nullable [] page(long number) throws Exception;

    /** One scan, for when reading page by page would cost more. */
    Iterable<Map.Entry<Long, byte[]>> allPages() throws Exception;
}
