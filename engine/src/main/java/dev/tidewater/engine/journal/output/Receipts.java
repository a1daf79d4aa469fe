package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Receipt;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The furthest receipt from each leader of each partition. A later leader's says nothing of what an earlier one had taken. */
public final class Receipts {
    private final Map<Partition, List<Receipt>> byPartition = new LinkedHashMap<>();

    public boolean covers(Receipt receipt) {
        return findCover(receipt).isPresent();
    }

    Optional<Receipt> findCover(Receipt receipt) {
        for (Receipt held : byPartition.getOrDefault(receipt.partition(), List.of())) {
            if (held.covers(receipt)) {
                return Optional.of(held);
            }
        }
        return Optional.empty();
    }

    public void add(Receipt receipt) {
        if (!covers(receipt)) {
            List<Receipt> held = byPartition.computeIfAbsent(receipt.partition(), _ -> new ArrayList<>());
            held.removeIf(receipt::covers);
            held.add(receipt);
        }
    }

    public void remove(Receipt receipt) {
        byPartition.computeIfPresent(
                receipt.partition(), (_, held) -> held.remove(receipt) && held.isEmpty() ? null : held);
    }

    public void clear() {
        byPartition.clear();
    }

    public List<Receipt> all() {
        List<Receipt> all = new ArrayList<>();
        byPartition.values().forEach(all::addAll);
        return all;
    }
}
