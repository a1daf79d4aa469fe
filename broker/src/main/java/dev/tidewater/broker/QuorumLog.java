package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.VotersRecord;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.ControlRecordUtils;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.server.common.KRaftVersion;

/** What a disk knows of Kafka's quorum, read from its files. */
record QuorumLog(Disk disk) {
    /** Holds a node's own vote, so it is never copied. */
    static final String ELECTION_FILE = FileQuorumStateStore.DEFAULT_FILE_NAME;

    /** The latest election that the node has heard of. */
    int epoch() throws IOException {
        int logged = disk.endOf(LogId.QUORUM).epoch();
        if (!Files.exists(electionFile())) {
            return logged;
        }
        Optional<ElectionState> election =
                new FileQuorumStateStore(electionFile().toFile()).readElectionState();
        return Math.max(logged, election.map(ElectionState::epoch).orElse(logged));
    }

    /** Has the node start in this epoch, with no vote cast and no leader known. */
    void enter(int epoch) {
        new FileQuorumStateStore(electionFile().toFile())
                .writeElectionState(ElectionState.withUnknownLeader(epoch, Set.of()), KRaftVersion.KRAFT_VERSION_1);
    }

    /** The id of the disk that has this node's vote, if any has. */
    Optional<Uuid> votingDiskOf(int node) throws IOException {
        Optional<Path> log = disk.find(LogId.QUORUM);
        if (log.isEmpty()) {
            return Optional.empty();
        }
        List<Path> snapshots = LogEnd.filesOf(log.get(), ".checkpoint");
        List<Path> files = new ArrayList<>(snapshots.isEmpty() ? List.of() : List.of(snapshots.getLast()));
        files.addAll(LogEnd.filesOf(log.get(), ".log"));
        List<VotersRecord> changes = new ArrayList<>(List.of(new VotersRecord()));
        for (Path file : files) {
            readChanges(file, changes);
        }
        return changes.getLast().voters().stream()
                .filter(voter -> voter.voterId() == node)
                .map(VotersRecord.Voter::voterDirectoryId)
                .findAny();
    }

    private static void readChanges(Path file, List<VotersRecord> changes) throws IOException {
        try (FileRecords records = FileRecords.open(file.toFile(), false)) {
            for (RecordBatch batch : records.batches()) {
                if (!batch.isValid()) {
                    return;
                }
                if (batch.isControlBatch()) {
                    batch.forEach(record -> {
                        if (ControlRecordType.parse(record.key()) == ControlRecordType.KRAFT_VOTERS) {
                            changes.add(ControlRecordUtils.deserializeVotersRecord(record));
                        }
                    });
                }
            }
        } catch (CorruptRecordException e) {
            // A tail that a crash tore, which Kafka will cut off.
        }
    }

    private Path electionFile() {
        return disk.logs().resolve(LogId.QUORUM.name()).resolve(ELECTION_FILE);
    }
}
