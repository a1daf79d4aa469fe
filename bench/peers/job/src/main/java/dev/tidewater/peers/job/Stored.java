package dev.tidewater.peers.job;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a peer holds for the meter in hand: a head record, and numbered pages of history. */
public interface Stored {
    /** Holds the job's second value, which is kept out of the head record because few events touch it. No slot has this page. */
    long OUTLOOK_PAGE = Long.MIN_VALUE;

    /** Ends an attempt that cannot go on without a page that is still to be fetched. */
    final class NotYet extends RuntimeException {
        public NotYet() {
            super(null, null, false, false);
        }
    }

    byte @Nullable [] head() throws IOException;

    byte @Nullable [] page(long number) throws Exception;

    /** One scan, for when reading page by page would cost more. */
    Iterable<Map.Entry<Long, byte[]>> allPages() throws Exception;
}
