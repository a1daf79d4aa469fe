package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Receipt;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The receipts of one publisher. A term watches them while it lives, and journals them so that the controller can go on with that. */
public final class OwnReceipts implements TruncationMonitor.Holder {
    private final Receipts held = new Receipts();
    private final Receipts unjournaled = new Receipts();
    private final Receipts lost = new Receipts();
    private final TruncationMonitor watch;

    OwnReceipts(Ports ports) {
        this.watch = new TruncationMonitor(ports, this);
    }

    public void watch(Duration interval) {
        watch.start(interval);
    }

    long visitOfAnswer(long unseenRestartsWhenSent) {
        return watch.visitOfAnswer(unseenRestartsWhenSent);
    }

    void add(Receipt receipt) {
        // The log may have gone back under a leader that this process has not heard of yet.
        held.findCover(receipt).filter(_ -> receipt.batch().isPresent()).ifPresent(watch::check);
        held.add(receipt);
        unjournaled.add(receipt);
    }

    /** A search has shown that the partition lacks this publisher's last records, which the next survey would take seconds to find. */
    void onTailLost(Partition partition) {
        held.all().stream()
                .filter(receipt -> receipt.partition().equals(partition))
                .forEach(watch::check);
    }

    /** For a commit: those that no earlier commit has, or all if it restates. */
    public List<Receipt> takeForCommit(boolean restates) {
        List<Receipt> taken = restates ? all() : unjournaled.all();
        unjournaled.clear();
        return taken;
    }

    public List<Receipt> all() {
        return Stream.concat(held.all().stream(), lost.all().stream()).toList();
    }

    public List<Receipt> lost() {
        return lost.all();
    }

    @Override
    public List<Receipt> receipts() {
        return held.all();
    }

    @Override
    public void onLost(Receipt receipt) {
        held.remove(receipt);
        lost.add(receipt);
    }

    @Override
    public void onSuperseded(Receipt receipt, Optional<Receipt> renewed) {
        held.remove(receipt);
        renewed.ifPresent(held::add);
    }
}
