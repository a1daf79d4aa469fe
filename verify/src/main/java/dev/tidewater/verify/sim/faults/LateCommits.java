package dev.tidewater.verify.sim.faults;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Lands a very late copy of a term's last commit among those of the next term in its journal. Left to chance, that
 * takes a long delay, a fence and a join, and it matters only if the next term then fails too.
 */
final class LateCommits implements SimPartition.Observer {
    private static final double ODDS_PER_COMMIT = 0.05;

    private record Written(Term term, Entry entry) {}

    private final World world;
    private final Dice dice;
    private final SimKafka kafka;
    private final Map<Integer, Written> latest = new HashMap<>();
    private final Map<Integer, Entry> ofEarlierTerm = new HashMap<>();
    private boolean stopped;

    LateCommits(World world, SimKafka kafka) {
        this.world = world;
        this.dice = world.dice().fork();
        this.kafka = kafka;
    }

    void stop() {
        stopped = true;
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        byte[] bytes = Objects.requireNonNullElse(entry.value(), new byte[0]);
        if (!stopped
                && partition.topic().equals(Cluster.TOPICS.journal())
                && JournalRecord.FORMAT.decodeIfOurs(bytes, 0, bytes.length).orElse(null)
                        instanceof JournalRecord.Commit commit) {
            onCommit(partition.index(), new Written(commit.term(), entry));
        }
    }

    private void onCommit(int journal, Written commit) {
        Written before = latest.getOrDefault(journal, commit);
        if (commit.term().number() < before.term().number()) {
            return;
        }
        latest.put(journal, commit);
        if (!commit.term().equals(before.term())) {
            ofEarlierTerm.put(journal, before.entry());
        }
        Entry echo = ofEarlierTerm.get(journal);
        if (echo != null && dice.chance(ODDS_PER_COMMIT)) {
            SimPartition log = kafka.partitions(Cluster.TOPICS.journal()).get(journal);
            world.timeline().after(world.hopNanos(), () -> log.writeStray(echo));
        }
    }
}
