package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.TopicId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Notes in the store of the topics that 'savepoint copy-unread' has filled. Such a topic goes on where the saved one was left, which
 * nothing in Kafka shows. A note is deleted with its savepoint.
 */
public final class FinishedCopies {
    private static final String SUFFIX = ".unread";

    private final ObjectStore store;

    public FinishedCopies(ObjectStore store) {
        this.store = store;
    }

    /** @param begunMillis a time at which the topic was still empty */
    public void add(SavepointId id, TopicId target, long begunMillis) throws IOException {
        byte[] note = ByteBuffer.allocate(Long.BYTES).putLong(begunMillis).array();
        store.upload(id.prefix() + endOfNote(target), new OneFile(note), note.length);
    }

    /** When the copy to a topic began, if it is one. It may be of another savepoint with the same offsets, such as an import's original. */
    public Optional<Long> findBegunMillis(TopicId target) throws IOException {
        String end = endOfNote(target);
        for (String name : store.list(SavepointId.PREFIX)) {
            if (name.endsWith(end)) {
                return Optional.of(
                        ByteBuffer.wrap(store.read(name, 0, Long.BYTES)).getLong());
            }
        }
        return Optional.empty();
    }

    /** A job must find a savepoint's notes in whichever store it starts from. */
    public void copyTo(ObjectStore other, SavepointId id) throws IOException {
        for (String name : store.list(id.prefix())) {
            if (name.endsWith(SUFFIX)) {
                other.copyFrom(store, name, name, Long.BYTES);
            }
        }
    }

    private static String endOfNote(TopicId target) {
        return "%016x%016x".formatted(target.high(), target.low()) + SUFFIX;
    }
}
