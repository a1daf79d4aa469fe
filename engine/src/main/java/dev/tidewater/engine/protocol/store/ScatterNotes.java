package dev.tidewater.engine.protocol.store;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.savepoint.OneFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;

/**
 * The store's notes that a term has taken all of an output into its scope, since no controller answered. They are not in the journal,
 * which could lose one with the very commits that it should lead a failover to.
 */
public final class ScatterNotes {
    private ScatterNotes() {}

    public static void leave(ObjectStore store, String instance, String topic, Term term) throws IOException {
        store.upload(prefixOf(instance, topic) + term, new OneFile(new byte[1]), 1);
    }

    /** Those of the topics that may have a note. */
    public static List<String> find(ObjectStore store, String instance, List<String> topics) throws IOException {
        return topicsOf(store.list(prefixOf(instance)), instance, topics);
    }

    public static List<String> among(Collection<String> names, String instance) {
        return names.stream()
                .filter(name -> name.startsWith(prefixOf(instance)))
                .toList();
    }

    public static List<String> topicsOf(List<String> notes, String instance, List<String> topics) {
        return topics.stream()
                .filter(topic -> notes.stream().anyMatch(note -> note.startsWith(prefixOf(instance, topic))))
                .toList();
    }

    /** A topic's own name may be too long for the store, or have an underscore. */
    private static String prefixOf(String instance, String topic) {
        return prefixOf(instance) + HexFormat.of().toHexDigits(Keys.hash(topic.getBytes(StandardCharsets.UTF_8))) + ".";
    }

    private static String prefixOf(String instance) {
        return instance + ".scattered.";
    }
}
