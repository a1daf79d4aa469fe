package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Holds partitions to their receipts. It asks for their ends now and then, which is cheap, and looks closer only at one that
 * has another leader epoch or has become shorter, or whose broker may have restarted unseen.
 */
public final class TruncationMonitor {
    /** Every worker asks, so wider topics are asked about less often. */
    private static final int PARTITIONS_PER_ROUND = 128;

    private static final Comparator<Receipt> FURTHEST_FIRST =
            Comparator.comparingLong(receipt -> -receipt.end().offset());

    /** Whoever keeps the receipts. */
    public interface Holder {
        List<Receipt> receipts();

        void onLost(Receipt receipt);

        /** @param renewed the same offset under a later leader, or nothing if the topic is gone or another receipt stands for it */
        void onSuperseded(Receipt receipt, Optional<Receipt> renewed);
    }

    private final Ports ports;
    private final Holder holder;
    private final Set<Receipt> checking = new HashSet<>();

    /** Those of other visits that have been found in this one. */
    private final Set<Receipt> found = new HashSet<>();

    /** Those with no batch for which one is being looked for, or is not there. */
    private final Set<Receipt> asked = new HashSet<>();

    private long unseenRestarts;
    private long visit;

    public TruncationMonitor(Ports ports, Holder holder) {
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

    /** The {@linkplain Receipt#visit visit} for the answer to a write. If a restart may lie in between, it has one of its own. */
    long visitOfAnswer(long unseenRestartsWhenSent) {
        noteRestarts();
        return unseenRestarts == unseenRestartsWhenSent ? visit : newVisit(ports);
    }

    public static long newVisit(Ports ports) {
        return ports.random().nextLong(1, Long.MAX_VALUE);
    }

    private void noteRestarts() {
        long restarts = ports.log().unseenRestarts();
        if (restarts != unseenRestarts) {
            unseenRestarts = restarts;
            visit = restarts == 0 ? 0 : newVisit(ports);
            found.clear();
        }
    }

    /** Where no epoch need show a loss, only a batch can. */
    private void watchBatches(List<Receipt> held) {
        noteRestarts();
        if (unseenRestarts == 0 && held.stream().allMatch(receipt -> receipt.visit() == 0)) {
            return;
        }
        Set<Receipt> all = new HashSet<>(held);
        asked.retainAll(all);
        found.retainAll(all);
        Map<Partition, List<Receipt>> ahead = new HashMap<>();
        for (Receipt receipt : held.reversed().stream().sorted(FURTHEST_FIRST).toList()) {
            List<Receipt> others = ahead.computeIfAbsent(receipt.partition(), _ -> new ArrayList<>());
            if (others.stream().anyMatch(other -> other.reaches(receipt))) {
                // If it is still there, the other was given in the same log, or is lost itself.
                check(receipt, () -> holder.onSuperseded(receipt, Optional.empty()));
            } else {
                watchBatch(receipt);
            }
            others.add(receipt);
        }
    }

    private void watchBatch(Receipt receipt) {
        long restarts = unseenRestarts;
        if (restarts == 0) {
            return;
        }
        if (receipt.batch().isEmpty()) {
            if (asked.add(receipt)) {
                nameBatch(receipt);
            }
        } else if (receipt.visit() != visit && !found.contains(receipt)) {
            check(receipt, () -> {
                if (restarts == unseenRestarts) {
                    found.add(receipt);
                }
            });
        }
    }

    /** For one from before any broker was known to be old. The check comes second, so that a batch from after a loss that an epoch shows is never taken for the receipt's. */
    private void nameBatch(Receipt receipt) {
        ports.log().findBatchOf(receipt, result -> {
            if (result instanceof Result.Ok<Optional<Receipt.Batch>>(Optional<Receipt.Batch> batch)
                    && batch.isEmpty()) {
                return;
            }
            asked.remove(receipt);
            if (result instanceof Result.Ok<Optional<Receipt.Batch>>(Optional<Receipt.Batch> batch)) {
                Receipt named = new Receipt(receipt.partition(), receipt.end(), batch, newVisit(ports));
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
            Optional<Receipt.Batch> batch = receipt.batch().filter(_ -> unseenRestarts != 0);
            Receipt next = new Receipt(receipt.partition(), renewed, batch, receipt.visit());
            check(receipt, () -> holder.onSuperseded(receipt, Optional.of(next)));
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
                    holder.onLost(receipt);
                } else {
                    onKept.run();
                }
            }
        });
    }
}
