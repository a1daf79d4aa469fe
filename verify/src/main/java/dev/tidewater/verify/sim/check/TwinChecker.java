package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * P8: the latest checkpoints can always be rebuilt from Kafka and the store. A run that was collected too soon seldom
 * gives a wrong answer, because a disk still has it, so this does not wait for one.
 */
public final class TwinChecker {
    private static final long INTERVAL_NANOS = 100 * Timeline.MILLIS;

    private final Timeline timeline;
    private final Cluster cluster;
    private final OwnershipChecker ownership;
    private Consumer<Checkpoint> listener = _ -> {};
    private boolean stopped;
    private int lostJournals = -1;

    public TwinChecker(Timeline timeline, Cluster cluster, OwnershipChecker ownership) {
        this.timeline = timeline;
        this.cluster = cluster;
        this.ownership = ownership;
    }

    /** Sets who else is shown each checkpoint that it looks at. */
    public void listen(Consumer<Checkpoint> newListener) {
        listener = newListener;
    }

    public void stop() {
        stopped = true;
    }

    /** The job's journal is about to be lost. Checking goes on once the job has another. */
    public void awaitAnotherJournal() {
        lostJournals = ownership.journalsChosen();
    }

    public void start() {
        if (stopped) {
            return;
        }
        if (ownership.journalsChosen() > lostJournals) {
            ownership.latestCheckpoints().forEach(this::check);
        }
        timeline.after(INTERVAL_NANOS, this::start);
    }

    public Set<String> runsInUse() {
        return ownership.latestCheckpoints().stream()
                .flatMap(checkpoint -> checkpoint.layers().stream())
                .map(layer -> layer.run().name())
                .collect(Collectors.toSet());
    }

    /** Such a run is only a copy, which its range drops if it cannot be read. */
    public boolean isWorkingSet(String run) {
        return ownership.latestCheckpoints().stream()
                .flatMap(checkpoint -> checkpoint.layers().stream())
                .anyMatch(layer -> layer.run().name().equals(run) && layer.run().family() == ColumnFamily.WORKING_SET);
    }

    private void check(Checkpoint checkpoint) {
        checkTwins(checkpoint);
        checkpoint
                .wayBack()
                .filter(way -> way.journalId().equals(cluster.kafka().idOf(Cluster.TOPICS.journal())))
                .ifPresent(_ -> checkTwins(checkpoint.goneBack()));
        listener.accept(checkpoint);
    }

    private void checkTwins(Checkpoint checkpoint) {
        checkpoint.layers().forEach(layer -> {
            if (!cluster.store().names().contains(layer.run().name())
                    && !cluster.store().lost().contains(layer.run().name())) {
                throw new Violation("P8", "the store lacks " + layer.run().name() + " of " + checkpoint);
            }
        });
        List<SimPartition> journals = cluster.kafka().partitions(Cluster.TOPICS.journal());
        for (Span span : checkpoint.spans()) {
            if (journals.get(span.journal()).extent().start() > span.seekOffset()) {
                throw new Violation("P8", "the journal has been trimmed past " + span + " of " + checkpoint);
            }
        }
    }
}
