package dev.tidewater.verify.chaos.check;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** P4: an epoch has one owner, and a key's epochs follow each other without overlap. */
public record OwnershipCheck(Findings findings) {
    /** What a read showed of one key: who owned it, and how many steps its state had taken. */
    public record Claim(
            String key, long epoch, long steps, long startNanos, long endNanos, boolean stale, Entry read) {}

    void checkStatuses(List<Entry.Owners> statuses) {
        Map<Long, Entry.Tenure> byEpoch = new HashMap<>();
        for (Entry.Owners status : statuses) {
            List<Entry.Tenure> tenures = status.tenures().stream()
                    .sorted(comparingInt(Entry.Tenure::partition).thenComparingInt(Entry.Tenure::from))
                    .toList();
            for (int i = 0; i < tenures.size(); i++) {
                Entry.Tenure tenure = tenures.get(i);
                Entry.Tenure first = byEpoch.computeIfAbsent(tenure.epoch(), _ -> tenure);
                findings.require(first.equals(tenure), "one epoch was both ", first, " and ", tenure);
                if (i > 0 && tenures.get(i - 1).partition() == tenure.partition()) {
                    findings.require(
                            tenures.get(i - 1).until() <= tenure.from(), tenures.get(i - 1), " overlaps ", tenure);
                }
            }
        }
    }

    void checkReads(List<Entry.Read> reads) {
        checkClaims(reads.stream()
                .filter(Entry.Read::answered)
                .map(read -> new Claim(
                        read.key(),
                        read.epoch(),
                        Usage.eventsIn(read.body()),
                        read.startNanos(),
                        read.endNanos(),
                        read.stale(),
                        read)));
    }

    public void checkClaims(Stream<Claim> claims) {
        claims.collect(groupingBy(Claim::key, groupingBy(Claim::epoch, TreeMap::new, toList())))
                .values()
                .forEach(byEpoch -> checkSuccession(byEpoch.values()));
    }

    /** Two owners would show as an epoch that got further than its successor began, or that outlived it. */
    private void checkSuccession(Collection<List<Claim>> epochs) {
        Claim furthest = null;
        Claim lastToBegin = null;
        for (List<Claim> epoch : epochs) {
            for (Claim read : epoch) {
                findings.require(read.epoch() >= 0, read, " names no epoch");
                if (furthest != null) {
                    findings.require(furthest.steps() <= read.steps(), furthest, " overtook its successor ", read);
                }
                if (lastToBegin != null) {
                    findings.require(
                            lastToBegin.startNanos() <= read.endNanos(), lastToBegin, " outlived its successor ", read);
                }
            }
            for (Claim read : epoch) {
                if (furthest == null || read.steps() > furthest.steps()) {
                    furthest = read;
                }
                if (!read.stale() && (lastToBegin == null || read.startNanos() > lastToBegin.startNanos())) {
                    lastToBegin = read;
                }
            }
        }
    }
}
