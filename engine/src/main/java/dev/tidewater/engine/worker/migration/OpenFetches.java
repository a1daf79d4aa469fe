package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.protocol.Response;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The fetches that a frozen copy has yet to answer. Its runs are collected once its successors have replaced them, so a read that
 * fails may never work. The asker has runs of its own, and is better told at once than left to time out.
 */
final class OpenFetches {
    private final Set<Consumer<Response>> replies = new LinkedHashSet<>();

    /** Returns the way to answer, which does nothing if the fetch has been declined meanwhile. */
    Consumer<Response> add(Consumer<Response> reply) {
        replies.add(reply);
        return response -> {
            if (replies.remove(reply)) {
                reply.accept(response);
            }
        };
    }

    void declineAll(String why) {
        List<Consumer<Response>> declined = List.copyOf(replies);
        replies.clear();
        declined.forEach(reply -> reply.accept(new Response.Declined(why)));
    }
}
