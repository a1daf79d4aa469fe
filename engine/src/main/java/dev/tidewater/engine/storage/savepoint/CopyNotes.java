package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.TopicId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Where the notes lie that 'savepoint copy-unread' leaves about a topic. A note is written beside its savepoint, but outlives it, since
 * it holds for every savepoint with the same offsets, such as the import of its export.
 */
enum CopyNotes {
    UNFINISHED(".copying"),
    FINISHED(".unread");

    /** Outside the savepoints' prefix, so that no build lists it as one. */
    private static final String KEPT = "copy-note.";

    private final String suffix;

    CopyNotes(String suffix) {
        this.suffix = suffix;
    }

    boolean isNote(String name) {
        return name.endsWith(suffix);
    }

    String nameBeside(SavepointId id, TopicId topic) {
        return id.prefix() + endOfName(topic);
    }

    /** Its name once its savepoint is deleted. */
    String keptName(TopicId topic) {
        return KEPT + endOfName(topic);
    }

    /** The name of such a note about a topic, of whichever savepoint. */
    Optional<String> find(ObjectStore store, TopicId topic) throws IOException {
        return list(store).stream()
                .filter(name -> name.endsWith(endOfName(topic)))
                .findFirst();
    }

    /** In the order in which a deletion moves them, so that none is missed. */
    List<String> list(ObjectStore store) throws IOException {
        List<String> names = new ArrayList<>(store.list(SavepointId.PREFIX));
        names.addAll(store.list(KEPT));
        names.removeIf(name -> !isNote(name));
        return names;
    }

    /** Copies the notes among some objects to where they need no savepoint. */
    void keep(Collection<String> names, ObjectStore from, ObjectStore to) throws IOException {
        for (String name : names) {
            long bytes = isNote(name) ? from.size(name).orElse(0L) : 0;
            if (bytes > 0) {
                to.copyFrom(from, name, KEPT + topicIn(name) + suffix, bytes);
            }
        }
    }

    /** Gives another store all the notes, and takes back what it was told of copies that have finished since. */
    static void carry(ObjectStore from, ObjectStore to) throws IOException {
        List<String> unfinished = UNFINISHED.list(from);
        UNFINISHED.keep(unfinished, from, to);
        List<String> finished = FINISHED.list(from);
        FINISHED.keep(finished, from, to);
        for (String name : finished) {
            String topic = FINISHED.topicIn(name);
            if (unfinished.stream().map(UNFINISHED::topicIn).noneMatch(topic::equals)) {
                to.delete(KEPT + topic + UNFINISHED.suffix);
            }
        }
    }

    private String topicIn(String name) {
        int end = name.length() - suffix.length();
        return name.substring(name.lastIndexOf('.', end - 1) + 1, end);
    }

    private String endOfName(TopicId topic) {
        return "%016x%016x%s".formatted(topic.high(), topic.low(), suffix);
    }
}
