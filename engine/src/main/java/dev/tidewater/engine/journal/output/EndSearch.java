package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A search for a producer that also makes a receipt for the end that it finds. Where a broker can lose a tail within one epoch,
 * only a batch shows that. So the receipt names one from the start, and the search begins again if a broker may have restarted.
 */
public final class EndSearch {
    public record Found(ProducerTrace trace, Receipt receipt) {}

    private final Ports ports;
    private final Partition partition;
    private final long producerId;
    private final Position floor;
    private final Consumer<Result<Found>> then;
    private long unseenRestarts;

    private EndSearch(Ports ports, Partition partition, long producerId, Position floor, Consumer<Result<Found>> then) {
        this.ports = ports;
        this.partition = partition;
        this.producerId = producerId;
        this.floor = floor;
        this.then = then;
    }

    public static void run(
            Ports ports, Partition partition, long producerId, Position floor, Consumer<Result<Found>> then) {
        new EndSearch(ports, partition, producerId, floor, then).begin();
    }

    private void begin() {
        unseenRestarts = ports.log().unseenRestarts();
        ports.log().traceProducer(partition, producerId, floor, onOk(trace -> {
            Receipt bare = new Receipt(partition, trace.end(), Optional.empty());
            if (ports.log().unseenRestarts() == 0) {
                then.accept(Result.ok(new Found(trace, bare)));
            } else {
                name(trace, bare);
            }
        }));
    }

    /** After an election that lost the end, the batch would be another's, and the epoch shows the loss by itself. */
    private void name(ProducerTrace trace, Receipt bare) {
        ports.log()
                .findBatchOf(
                        bare,
                        onOk(batch -> ports.log().hasLost(bare, onOk(lost -> {
                            if (ports.log().unseenRestarts() != unseenRestarts) {
                                begin();
                                return;
                            }
                            Receipt named = new Receipt(
                                    partition, bare.end(), batch.filter(_ -> !lost), TruncationMonitor.newVisit(ports));
                            then.accept(Result.ok(new Found(trace, named)));
                        }))));
    }

    private <T> Consumer<Result<T>> onOk(Consumer<T> next) {
        return result -> {
            switch (result) {
                case Result.Ok<T> ok -> next.accept(ok.value());
                case Result.Failed<T> failed -> then.accept(new Result.Failed<>(failed.fault(), failed.detail()));
            }
        };
    }
}
