package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Puts the keys that all of a worker's ranges want from one old owner into one message. That owner answers from its memory and waits for
 * nothing, so ranges that share a message cannot hold each other up.
 */
final class BriefRequests {
    private static final class Unsent {
        final List<Request.KeysOfEpoch> lists = new ArrayList<>();
        final List<Consumer<Result<Response.Pages>>> askers = new ArrayList<>();
        int keyCount;
        long expectedBytes;
    }

    private final TermContext term;
    private final Loop loop;
    private final FetchBatching batching;
    private final Map<Address, Unsent> unsent = new LinkedHashMap<>();
    private long nextSendNanos;
    private boolean isSendDue;

    BriefRequests(TermContext term, FetchBatching batching) {
        this.batching = batching;
        this.term = term;
        this.loop = term.ports().loop();
        this.nextSendNanos = loop.nanos();
    }

    /** @param then is given only the entries of these keys */
    void ask(Address owner, Request.KeysOfEpoch list, long expectedBytes, Consumer<Result<Response.Pages>> then) {
        Unsent message = unsent.computeIfAbsent(owner, _ -> new Unsent());
        message.lists.add(list);
        message.askers.add(then);
        message.keyCount += list.keys().size();
        message.expectedBytes += expectedBytes;
        if (batching.fillsAMessage(message.keyCount, message.expectedBytes)) {
            unsent.remove(owner);
            send(owner, message);
        } else if (!isSendDue) {
            isSendDue = true;
            loop.schedule(Math.max(0, nextSendNanos - loop.nanos()), this::sendAll);
        }
    }

    private void sendAll() {
        isSendDue = false;
        nextSendNanos = loop.nanos() + FetchBatching.NANOS_BETWEEN_MESSAGES;
        unsent.forEach(this::send);
        unsent.clear();
    }

    private void send(Address owner, Unsent message) {
        term.exchange()
                .call(
                        owner,
                        term.instance(),
                        new Request.FetchBriefs(message.lists),
                        Response.Pages.class,
                        PreviousOwners.urgentTimeout(term.settings()),
                        result -> deal(message, result));
    }

    private static void deal(Unsent message, Result<Response.Pages> result) {
        if (!(result instanceof Result.Ok<Response.Pages>(Response.Pages(List<PackedKey> briefs)))) {
            message.askers.forEach(asker -> asker.accept(result));
        } else if (briefs.size() != message.keyCount) {
            deal(message, Result.failed(Result.Fault.REFUSED, "the answer does not have an entry for each key"));
        } else {
            int from = 0;
            for (int i = 0; i < message.lists.size(); i++) {
                int until = from + message.lists.get(i).keys().size();
                message.askers.get(i).accept(Result.ok(new Response.Pages(briefs.subList(from, until))));
                from = until;
            }
        }
    }
}
