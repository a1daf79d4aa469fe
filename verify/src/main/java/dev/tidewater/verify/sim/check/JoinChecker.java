package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.Billing;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * P17: an event of a join sees every change of its row that was acknowledged before it was sent, and none with a later timestamp
 * that was sent after it. Each is joined once, in its key's order, and ahead of the watermark.
 */
public final class JoinChecker implements SimPartition.Observer {
    private record Change(long stampMillis, String row) {}

    /** A use, with how many changes of each of its rows came before it. */
    private record Sent(Billing.Use use, long stampMillis, int plansBefore, int ratesBefore) {}

    private final Map<String, List<Change>> changes = new HashMap<>();
    private final Map<String, Deque<Sent>> unbilled = new TreeMap<>();

    /** @param key a customer or a region */
    public void onChange(String key, long stampMillis, String row) {
        changesOf(key).add(new Change(stampMillis, row));
    }

    public void onUse(Billing.Use use, long stampMillis) {
        unbilled.computeIfAbsent(use.meter(), _ -> new ArrayDeque<>())
                .add(new Sent(
                        use,
                        stampMillis,
                        changesOf(use.customer()).size(),
                        changesOf(use.region()).size()));
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        if (!partition.topic().equals(Billing.BILLS.topic())) {
            return;
        }
        byte[] value = Objects.requireNonNull(entry.value());
        String bill = Codecs.STRING.decode(value, 0, value.length);
        Billing.Use use = Billing.Use.parse(bill);
        Sent sent = Objects.requireNonNull(unbilled.get(use.meter())).poll();
        if (sent == null || !sent.use().equals(use)) {
            throw new Violation("P17", "the bill '" + bill + "' is out of turn: its meter's next use is " + sent);
        }
        if (bill.endsWith(Billing.LATE)) {
            throw new Violation("P17", "the bill '" + bill + "' fell behind the watermark");
        }
        String[] rows = bill.substring(use.text().length() + 1).split(" ", -1);
        requireRow(sent, use.customer(), sent.plansBefore(), rows[0]);
        requireRow(sent, use.region(), sent.ratesBefore(), rows[1]);
    }

    public Optional<String> missing() {
        return unbilled.values().stream()
                .flatMap(Deque::stream)
                .findFirst()
                .map(sent -> "there is no bill for " + sent);
    }

    private void requireRow(Sent sent, String key, int before, String seen) {
        List<Change> all = changesOf(key);
        List<String> allowed = new ArrayList<>();
        allowed.add(before == 0 ? Billing.NO_ROW : all.get(before - 1).row());
        all.stream()
                .skip(before)
                .takeWhile(change -> change.stampMillis() <= sent.stampMillis())
                .forEach(tie -> allowed.add(tie.row()));
        if (!allowed.contains(seen)) {
            throw new Violation("P17", sent + " saw the row " + seen + " of " + key + ", and not " + allowed);
        }
    }

    private List<Change> changesOf(String key) {
        return changes.computeIfAbsent(key, _ -> new ArrayList<>());
    }
}
