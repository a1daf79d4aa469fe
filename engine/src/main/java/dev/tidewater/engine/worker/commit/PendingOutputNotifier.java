package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.List;

/**
 * The workers that may be holding results back behind this term's pending outputs. The controller tells them as those are published.
 * While it does not, this term does, once a heartbeat, since any message may be lost.
 */
final class PendingOutputNotifier {
    private final TermContext context;
    private List<Address> addresses = List.of();
    private long dueNanos = Long.MIN_VALUE;

    PendingOutputNotifier(TermContext context) {
        this.context = context;
    }

    void onAssigned(List<Address> heirs) {
        addresses = heirs;
    }

    /** @param news what the controller has not passed on yet */
    void tick(List<PendingOutputs> news) {
        long now = context.ports().loop().nanos();
        if (!news.isEmpty()) {
            if (now < dueNanos) {
                return;
            }
            Message.Published word = new Message.Published(context.instance(), news);
            addresses.forEach(address -> context.exchange().send(address, word));
        }
        dueNanos = now + context.settings().heartbeatInterval().toNanos();
    }
}
