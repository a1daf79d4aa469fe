package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.Ancestor;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which frozen copies of a key are still right, when a range has moved several times in a row.
 *
 * <p>While an earlier owner has a frozen copy, an epoch notes the keys that it changes, and hands that on with the notes that it was
 * handed. An epoch whose notes are missing hides all that came before it.
 */
public final class Ancestry {
    /** A handover must stay small, and a copy in which so many keys are stale is worth little. */
    private static final int MAX_HASHES = 1 << 17;

    private static final int MAX_ANCESTORS = 64;

    private record Link(Epoch epoch, Slice slice, KeyHashes written) {}

    /** Newest first. */
    private final List<Link> links = new ArrayList<>();

    /** The links to predecessors whose notes it lacks. */
    private final List<Link> unheard = new ArrayList<>();

    private Grant grant;

    /** The keys that this epoch has changed. Null once it has stopped noting them. */
    private @Nullable KeyHashes written = new KeyHashes();

    /** At first it knows only of its predecessors. */
    Ancestry(Grant grant, List<Checkpoint> closings) {
        this.grant = grant;
        for (Checkpoint closing : closings) {
            links.add(new Link(
                    closing.epoch(),
                    closing.range().slice().intersect(grant.range().slice()),
                    new KeyHashes()));
        }
        unheard.addAll(links);
    }

    /**
     * Takes the notes in its predecessors' handovers, which may come after the controller has let it begin. Returns whether any were new.
     *
     * @param handed gives nothing for an epoch whose handover has not come
     */
    boolean learn(Function<Epoch, List<Ancestor>> handed) {
        List<Link> heard = unheard.stream()
                .filter(link -> !handed.apply(link.epoch()).isEmpty())
                .toList();
        unheard.removeAll(heard);
        links.removeAll(heard);
        for (Link predecessor : heard) {
            handed.apply(predecessor.epoch()).stream()
                    .filter(ancestor -> ancestor.slice().overlaps(predecessor.slice()))
                    .map(ancestor -> new Link(
                            ancestor.epoch(),
                            ancestor.slice().intersect(predecessor.slice()),
                            KeyHashes.decode(ancestor.written())))
                    .forEach(links::add);
        }
        links.sort(Comparator.comparing(Link::epoch).reversed());
        return !heard.isEmpty();
    }

    /** Whether an earlier epoch closed with the very state of a key that this one began with. */
    public boolean isUnchangedSince(Epoch earlier, int hash) {
        for (Link link : links) {
            if (link.slice().contains(hash)) {
                if (link.epoch().equals(earlier)) {
                    return true;
                } else if (link.written().contains(hash)) {
                    return false;
                }
            }
        }
        return false;
    }

    /** Whether one of some earlier epochs closed with the state that a key has now. */
    boolean isStillAsInAny(List<Epoch> earlier, int hash) {
        for (Epoch epoch : earlier) {
            if (written != null && isUnchangedSince(epoch, hash)) {
                return !written.contains(hash);
            }
        }
        return false;
    }

    /** The epochs that it knows about, newest first. */
    List<Epoch> epochs() {
        return links.stream().map(Link::epoch).distinct().toList();
    }

    void update(Grant latest) {
        grant = latest;
    }

    /** For when nothing more will be taken from frozen copies. The notes go only once a successor could not use them either. */
    void forgetIfNeedless() {
        if (grant.sources().isEmpty()) {
            links.clear();
            unheard.clear();
            written = null;
        }
    }

    /** Must hear of every commit's changes to this epoch. */
    public void onChanges(byte[] groups) {
        if (written == null) {
            return;
        }
        Groups cursor = new Groups().reset(groups, 0, groups.length);
        while (cursor.next()) {
            written.add(cursor.hash());
        }
        int inherited =
                links.stream().mapToInt(link -> link.written().roughSize()).sum();
        if (inherited + written.roughSize() > MAX_HASHES) {
            written = null;
        }
    }

    /** What to tell its successors, once it has made its last change. */
    public List<Ancestor> handOn() {
        if (written == null || links.size() >= MAX_ANCESTORS) {
            return List.of();
        }
        return Stream.concat(Stream.of(new Link(grant.epoch(), grant.range().slice(), written)), links.stream())
                .map(link ->
                        new Ancestor(link.epoch(), link.slice(), link.written().encode()))
                .toList();
    }
}
