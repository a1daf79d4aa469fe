package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.BacklogNotes;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The epochs that a term has released, until the control log says that their outputs are published.
 *
 * <p>An epoch is handed over once its last commit counts and the outputs up to it are published. If that takes longer than a tick,
 * it is handed over with its {@link PendingOutputs}, and its successors and the controller are told as those shrink.
 */
final class Releases {
    private static final class Release {
        final Epoch epoch;
        final Range range;
        final long commit;
        long countedNanos = Long.MAX_VALUE;
        boolean isHandedOver;

        /** Present if it was handed over with outputs unpublished. */
        Optional<PendingOutputs> pending = Optional.empty();

        Release(Participant range, long commit) {
            this.epoch = range.epoch();
            this.range = range.range();
            this.commit = commit;
        }

        boolean counts() {
            return countedNanos != Long.MAX_VALUE;
        }
    }

    private final Ports ports;
    private final Term term;
    private final long graceNanos;
    private final Map<Epoch, ? extends Participant> ranges;
    private final Publisher publisher;
    private final InheritedOutputs inherited;
    private final BooleanSupplier mayLeaveOutputs;
    private final Runnable reportSoon;
    private final Map<Epoch, Release> releases = new TreeMap<>();
    private Map<Epoch, PendingOutputs> logged = Map.of();

    Releases(
            TermContext context,
            Map<Epoch, ? extends Participant> ranges,
            Publisher publisher,
            InheritedOutputs inherited,
            BooleanSupplier mayLeaveOutputs,
            Runnable reportSoon) {
        this.ports = context.ports();
        this.term = context.admission().term();
        this.graceNanos = context.settings().tickInterval().toNanos();
        this.ranges = ranges;
        this.publisher = publisher;
        this.inherited = inherited;
        this.mayLeaveOutputs = mayLeaveOutputs;
        this.reportSoon = reportSoon;
    }

    void onSealed(Participant range, long commit) {
        releases.put(range.epoch(), new Release(range, commit));
    }

    /** The publisher must have been given the commit. */
    void onCounted(long commit) {
        List<Release> counted = releases.values().stream()
                .filter(release -> release.commit == commit)
                .toList();
        if (counted.isEmpty()) {
            return;
        }
        counted.forEach(release -> release.countedNanos = ports.loop().nanos());
        if (publisher.publishedThrough() < commit) {
            ports.witness().saw(CoverageMark.RELEASE_WAITED_FOR_OUTPUTS);
            ports.loop().schedule(graceNanos, this::advance);
        }
        publisher.whenPublished(this::advance);
    }

    /** @param open the term's epochs that the control log does not have as closed */
    void onListed(Map<Epoch, PendingOutputs> pending, Set<Epoch> open) {
        logged = pending;
        releases.values().removeIf(release -> !open.contains(release.epoch) && !pending.containsKey(release.epoch));
    }

    /** Hands over what may be handed over, and tells of what has been published since. */
    void advance() {
        Map<Long, PartitionSet> leftByCommit = new HashMap<>();
        for (Release release : releases.values()) {
            if (release.counts() && (!release.isHandedOver || owes(release))) {
                advance(release, leftByCommit.computeIfAbsent(release.commit + 1, publisher::unpublishedBefore));
            }
        }
    }

    boolean owesAny() {
        return releases.values().stream().anyMatch(Releases::owes);
    }

    Stream<PendingOutputs> unlogged() {
        return releases.values().stream()
                .flatMap(release -> release.pending.stream())
                .filter(pending -> !pending.equals(logged.get(pending.epoch())));
    }

    /** Of the epochs that the control log has as pending, those that have published more since. */
    List<PendingOutputs> aheadOfTheLog() {
        return unlogged().filter(pending -> logged.containsKey(pending.epoch())).toList();
    }

    List<BacklogNotes.Release> forJournal() {
        return releases.values().stream()
                .map(release -> new BacklogNotes.Release(release.epoch, release.commit))
                .toList();
    }

    /** How long successors have waited for a partition that takes nothing from this term. One that it holds back is not its fault. */
    long stalledNanos() {
        long now = ports.loop().nanos();
        Map<Long, Long> stuckByCommit = new HashMap<>();
        return releases.values().stream()
                .filter(release -> release.counts() && publisher.publishedThrough() < release.commit)
                .mapToLong(release -> Math.min(
                        now - release.countedNanos,
                        stuckByCommit.computeIfAbsent(release.commit + 1, publisher::stuckNanosBefore)))
                .max()
                .orElse(0);
    }

    private static boolean owes(Release release) {
        return release.pending.filter(pending -> !pending.isEmpty()).isPresent();
    }

    private void advance(Release release, PartitionSet left) {
        if (release.isHandedOver) {
            PendingOutputs told = release.pending.orElseThrow();
            if (!told.partitions().equals(left)) {
                release.pending = Optional.of(told.with(left));
                handOver(release);
            }
        } else if (isReady(release, left)) {
            release.isHandedOver = true;
            release.pending = Optional.of(new PendingOutputs(
                            release.epoch, release.range, term, left, publisher.backlogRecords(), release.commit))
                    .filter(pending -> !pending.isEmpty());
            handOver(release);
        }
    }

    private boolean isReady(Release release, PartitionSet left) {
        if (mayLeaveOutputs.getAsBoolean()) {
            return left.isEmpty() || ports.loop().nanos() - release.countedNanos >= graceNanos;
        }
        return left.isEmpty() && inherited.before(release.epoch, release.range).isEmpty();
    }

    /** A range that has been retired has no successors to tell. They hear from the controller, or through {@link PendingOutputNotifier}. */
    private void handOver(Release release) {
        Participant range = ranges.get(release.epoch);
        if (range != null) {
            List<PendingOutputs> all = new ArrayList<>(inherited.before(release.epoch, release.range));
            release.pending.ifPresent(all::add);
            range.handOver(all);
        }
        reportSoon.run();
    }
}
