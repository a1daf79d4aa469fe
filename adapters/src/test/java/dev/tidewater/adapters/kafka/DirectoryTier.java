package dev.tidewater.adapters.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;

/** A broker's tiered storage in a directory. Its reads hang while that has a file named {@link #SLOW}. It deletes nothing. */
public final class DirectoryTier implements RemoteStorageManager {
    static final String SLOW = "slow";

    private Path directory;

    @Override
    public void configure(Map<String, ?> settings) {
        directory = Path.of(settings.get("dir").toString());
    }

    @Override
    public Optional<RemoteLogSegmentMetadata.CustomMetadata> copyLogSegmentData(
            RemoteLogSegmentMetadata segment, LogSegmentData data) throws RemoteStorageException {
        try {
            Files.copy(data.logSegment(), fileOf(segment, "LOG"));
            Files.copy(data.offsetIndex(), fileOf(segment, IndexType.OFFSET));
            Files.copy(data.timeIndex(), fileOf(segment, IndexType.TIMESTAMP));
            Files.copy(data.producerSnapshotIndex(), fileOf(segment, IndexType.PRODUCER_SNAPSHOT));
            Files.createFile(fileOf(segment, IndexType.TRANSACTION));
            ByteBuffer epochs = data.leaderEpochIndex();
            byte[] bytes = new byte[epochs.remaining()];
            epochs.get(bytes);
            Files.write(fileOf(segment, IndexType.LEADER_EPOCH), bytes);
            return Optional.empty();
        } catch (IOException e) {
            throw new RemoteStorageException(e);
        }
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start) throws RemoteStorageException {
        try {
            while (Files.exists(directory.resolve(SLOW))) {
                Thread.sleep(10);
            }
            InputStream in = Files.newInputStream(fileOf(segment, "LOG"));
            in.skipNBytes(start);
            return in;
        } catch (IOException | InterruptedException e) {
            throw new RemoteStorageException(e);
        }
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start, int end)
            throws RemoteStorageException {
        return fetchLogSegment(segment, start);
    }

    @Override
    public InputStream fetchIndex(RemoteLogSegmentMetadata segment, IndexType type) throws RemoteStorageException {
        try {
            return Files.newInputStream(fileOf(segment, type));
        } catch (IOException e) {
            throw new RemoteStorageException(e);
        }
    }

    @Override
    public void deleteLogSegmentData(RemoteLogSegmentMetadata segment) {}

    @Override
    public void close() {}

    private Path fileOf(RemoteLogSegmentMetadata segment, Object kind) {
        return directory.resolve(segment.remoteLogSegmentId().id() + "." + kind);
    }
}
