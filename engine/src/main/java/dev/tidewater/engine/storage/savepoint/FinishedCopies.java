package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.TopicId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Notes in the store of the topics that 'savepoint copy-unread' has filled. Such a topic goes on where the saved one was left, which
 * nothing in Kafka shows.
 */
public final class FinishedCopies {
    private final ObjectStore store;

    public FinishedCopies(ObjectStore store) {
        this.store = store;
    }

    /** @param begunMillis a time at which the topic was still empty */
    public void add(SavepointId id, TopicId target, long begunMillis) throws IOException {
        byte[] note = ByteBuffer.allocate(Long.BYTES).putLong(begunMillis).array();
        store.upload(CopyNotes.FINISHED.nameBeside(id, target), new OneFile(note), note.length);
    }

    /** When the copy to a topic began, if it is one. It may be of another savepoint with the same offsets, such as an import's original. */
    public Optional<Long> findBegunMillis(TopicId target) throws IOException {
        Optional<String> note = CopyNotes.FINISHED.find(store, target);
        return note.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        ByteBuffer.wrap(store.read(note.get(), 0, Long.BYTES)).getLong());
    }
}
