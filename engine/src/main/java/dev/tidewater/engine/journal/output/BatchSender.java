package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Binding;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import java.util.Optional;
import java.util.function.Consumer;

/** Stamps one batch, binds it to its floor and its evidence, sends it once, and keeps the receipt. */
final class BatchSender {
    /** A batch, with the evidence that the partition lacks it. Its first sequence is Kafka's, of 31 bits. */
    record Request(long producerId, int firstSequence, BatchSizer.Sized sized, AbsenceProof evidence) {
        int count() {
            return sized.batch().count();
        }
    }

    private final Ports ports;
    private final Partition partition;
    private final OutputWatch watch;
    private final OutputTopic topic;
    private final Stamps stamps;

    BatchSender(Ports ports, Partition partition, OutputWatch watch, Stamps stamps) {
        this.ports = ports;
        this.partition = partition;
        this.watch = watch;
        this.topic = watch.topic(partition.topic());
        this.stamps = stamps;
    }

    /** @param onUnstamped is told why nothing was sent, if the topic's limit on old stamps was needed and could not be read */
    void send(Request request, Position floor, Consumer<String> onUnstamped, Consumer<Result<Position>> then) {
        AbsenceProof evidence = request.evidence();
        if (!stamps.isDisputed(evidence, limitMillis())) {
            publish(request, floor, evidence.brokerMillis(), then);
            return;
        }
        watch.learnStampLimit(topic, result -> {
            switch (result) {
                case Result.Ok<Long>(Long millis) -> publish(request, floor, stamps.choose(evidence, millis), then);
                case Result.Failed<Long> failed -> onUnstamped.accept(failed.detail());
            }
        });
    }

    /** The evidence is about the topic of the floor. One that was created since knows nothing of any copy. */
    Partition partitionOf(Position floor) {
        return new Partition(partition.topic(), partition.index(), floor.topicId());
    }

    private void publish(Request request, Position floor, long stampMillis, Consumer<Result<Position>> then) {
        long unseenRestarts = ports.log().unseenRestarts();
        long evidenceNanos = request.evidence().moment().nanos();
        Consumer<Result<Position>> answer = result -> {
            switch (result) {
                case Result.Ok<Position>(Position end) -> keepReceipt(request, end, unseenRestarts);
                case Result.Failed<Position> failed
                when failed.fault() == Result.Fault.STAMP_REFUSED ->
                    stamps.onRefused(request.evidence(), stampMillis, Moment.now(ports.loop()), limitMillis());
                case Result.Failed<Position> _ -> {}
            }
            then.accept(result);
        };
        ports.log()
                .publish(
                        partitionOf(floor),
                        request.producerId(),
                        request.firstSequence(),
                        request.count(),
                        request.sized().batch().records(),
                        request.sized().compression(),
                        stampMillis,
                        new Binding(floor, () -> ports.loop().nanos() - evidenceNanos),
                        answer);
    }

    private void keepReceipt(Request request, Position end, long unseenRestartsWhenSent) {
        int lastSequence = (request.firstSequence() + request.count() - 1) & Integer.MAX_VALUE;
        Receipt.Batch last = new Receipt.Batch(request.producerId(), lastSequence);
        long visit = watch.receipts().visitOfAnswer(unseenRestartsWhenSent);
        watch.receipts().add(new Receipt(partition, end, Optional.of(last), visit));
    }

    private long limitMillis() {
        return topic.stampLimitMillis().orElse(0);
    }
}
