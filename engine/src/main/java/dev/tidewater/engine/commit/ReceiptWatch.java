package dev.tidewater.engine.commit;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds partitions to their receipts. It asks for their ends now and then, which is cheap, and looks closer only at one that
 * has another leader epoch or has become shorter, or whose broker may have restarted unseen.
 */
public final class ReceiptWatch {
    /** Every worker asks, so wider topics are asked about less often. */
    private static final int PARTITIONS_PER_ROUND = 128;

    /** Whoever keeps the receipts. */
    public interface Holder {
        List<Receipt> receipts();

        void onLost(Receipt receipt);

        /** @param renewed the same offset under a later leader, or nothing if the topic is gone */
        void onSuperseded(Receipt receipt, Optional<Receipt> renewed);
    }

    private final Ports ports;
    private final Holder holder;
    private final Set<Receipt> checking = new HashSet<>();

    /** Those that were held when a broker may last have restarted unseen, and have not been found since. */
    private final Set<Receipt> doubted = new LinkedHashSet<>();

    /** Those with no batch for which one is being looked for, or is not there. */
    private final Set<Receipt> asked = new HashSet<>();

    private Set<Receipt> surveyed = new LinkedHashSet<>();
    private long unseenRestarts;

    public ReceiptWatch(Ports ports, Holder holder) {
        this.ports = ports;
        this.holder = holder;
    }

    public void start(Duration interval) {
        surveyLater(interval, 0);
    }

    /** Looks at once for a loss. */
    void check(Receipt receipt) {
        check(receipt, () -> {});
    }

    private void surveyLater(Duration interval, long round) {
        ports.loop().schedule(interval, () -> {
            List<Receipt> held = holder.receipts();
            watchBatches(held);
            held.stream()
                    .collect(Collectors.groupingBy(it -> it.partition().topic(), TreeMap::new, Collectors.toList()))
                    .forEach((topic, receipts) -> survey(topic, receipts, round));
            surveyLater(interval, round + 1);
        });
    }

    /** A receipt from after a restart says nothing of those before it, so they stay in doubt even if it has replaced them. */
    void noteDoubts() {
        long restarts = ports.log().unseenRestarts();
        if (restarts != unseenRestarts) {
            unseenRestarts = restarts;
            Stream.concat(surveyed.stream(), holder.receipts().stream())
                    .filter(receipt -> receipt.batch().isPresent())
                    .forEach(doubted::add);
        }
    }

    /** Where no epoch need show a loss, only a batch can. */
    private void watchBatches(List<Receipt> held) {
        noteDoubts();
        if (unseenRestarts == 0) {
            return;
        }
        surveyed = new LinkedHashSet<>(held);
        asked.retainAll(surveyed);
        long restarts = unseenRestarts;
        for (Receipt receipt : List.copyOf(doubted)) {
            check(receipt, () -> {
                if (restarts == unseenRestarts) {
                    doubted.remove(receipt);
                }
            });
        }
        held.stream()
                .filter(receipt -> receipt.batch().isEmpty())
                .filter(asked::add)
                .forEach(this::nameBatch);
    }

    /** The check comes second, so that a batch from after a loss that an epoch shows is never taken for the receipt's. */
    private void nameBatch(Receipt receipt) {
        ports.log().findBatchOf(receipt, found -> {
            if (found instanceof Result.Ok<Optional<Receipt.Batch>>(Optional<Receipt.Batch> batch) && batch.isEmpty()) {
                return;
            }
            asked.remove(receipt);
            if (found instanceof Result.Ok<Optional<Receipt.Batch>>(Optional<Receipt.Batch> batch)) {
                Receipt named = new Receipt(receipt.partition(), receipt.end(), batch);
                check(receipt, () -> holder.onSuperseded(receipt, Optional.of(named)));
            }
        });
    }

    private void survey(String topic, List<Receipt> receipts, long round) {
        int partitions = 1
                + receipts.stream().mapToInt(it -> it.partition().index()).max().orElseThrow();
        if (round % Math.ceilDiv(partitions, PARTITIONS_PER_ROUND) != 0) {
            return;
        }
        ports.log().estimateEnds(topic, partitions, result -> {
            switch (result) {
                case Result.Ok<List<Position>>(List<Position> ends) ->
                    receipts.forEach(receipt ->
                            compare(receipt, ends.get(receipt.partition().index())));
                // One partition that is offline must not hide another's loss.
                case Result.Failed<List<Position>> _ -> receipts.forEach(this::check);
            }
        });
    }

    private void compare(Receipt receipt, Position now) {
        Position then = receipt.end();
        if (then.topicId().contradicts(now.topicId())) {
            holder.onSuperseded(receipt, Optional.empty());
        } else if (now.offset() < then.offset()) {
            check(receipt);
        } else if (now.leaderEpoch() > then.leaderEpoch()) {
            Position renewed = new Position(then.topicId(), then.offset(), now.leaderEpoch());
            check(
                    receipt,
                    () -> holder.onSuperseded(
                            receipt, Optional.of(new Receipt(receipt.partition(), renewed, Optional.empty()))));
        }
    }

    private void check(Receipt receipt, Runnable onKept) {
        if (!checking.add(receipt)) {
            return;
        }
        ports.log().hasLost(receipt, result -> {
            checking.remove(receipt);
            if (result instanceof Result.Ok<Boolean>(Boolean lost)) {
                if (lost) {
                    doubted.remove(receipt);
                    surveyed.remove(receipt);
                    holder.onLost(receipt);
                } else {
                    onKept.run();
                }
            } else if (result instanceof Result.Failed<Boolean> failed && failed.fault() != Result.Fault.UNAVAILABLE) {
                doubted.remove(receipt);
            }
        });
    }
}
