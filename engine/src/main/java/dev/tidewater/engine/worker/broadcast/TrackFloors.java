package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnFloors;
import dev.tidewater.engine.storage.checkpoint.TurnFloors.Lead;
import dev.tidewater.engine.storage.checkpoint.TurnFloors.Track;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The turn that each key of a range has come to, kept apart for each {@link Track}.
 *
 * <p>A range tells only its latest keys apart, and a checkpoint only those that are ahead. Every other key counts as having come as far as the furthest of its
 * track. That costs nothing while the calls of a track come in the order of their cuts. But a range whose input has grown goes through a gap one
 * partition after the other, and a join releases its events key by key, so those have tracks of their own.
 */
final class TrackFloors {
    private final Slice slice;
    private final boolean hasJoin;
    private final BooleanSupplier marksKeysAhead;
    private final KeyFloors<Turn> any;
    private final Map<Track, KeyFloors<Turn>> others = new LinkedHashMap<>();

    /** @param partitions how many the range's topic has. A track from before it grew may have keys that belong elsewhere now */
    TrackFloors(TurnFloors stored, Slice slice, int partitions, boolean hasJoin, BooleanSupplier marksKeysAhead) {
        this.marksKeysAhead = marksKeysAhead;
        this.hasJoin = hasJoin;
        this.slice = slice;
        this.any = new KeyFloors<>(stored.ofAll(), Turn::raisedTo);
        for (Lead lead : stored.leads()) {
            boolean isCurrent =
                    lead.track().equals(Track.JOINED) || lead.track().partitions() == partitions;
            KeyFloors<Turn> floors = isCurrent ? floorsOf(lead.track()) : any;
            if (lead.hashes().isEmpty()) {
                floors.raise(lead.slice(), lead.turn());
            }
            for (int hash : lead.hashes()) {
                if (slice.contains(hash) && lead.isAhead()) {
                    floors.raiseAhead(hash, lead.turn(), TurnFloors.MAX_KEYS_AHEAD);
                } else if (slice.contains(hash)) {
                    floors.raise(hash, lead.turn());
                }
            }
        }
    }

    /** An event that a join has held was given its key's floor when it arrived. Since then only others like it have come before it. */
    Turn of(int hash, Track track) {
        if (track.equals(Track.JOINED)) {
            return floorsOf(track).of(hash);
        }
        Turn floor = any.of(hash);
        if (!others.isEmpty()) {
            for (Map.Entry<Track, KeyFloors<Turn>> other : others.entrySet()) {
                if (track.equals(Track.ANY) || track.equals(other.getKey())) {
                    floor = other.getValue().of(hash).raisedTo(floor);
                }
            }
        }
        return floor;
    }

    /** No key is behind this. */
    Turn ofAll() {
        return any.ofOthers();
    }

    /** Whether it was merged from a range that may still be ahead. */
    boolean hasLeads() {
        return any.hasLeads();
    }

    /** Of all keys and tracks, apart from the leads that it has inherited. */
    Turn highest() {
        Turn highest = any.highest();
        for (KeyFloors<Turn> floors : others.values()) {
            highest = floors.highest().raisedTo(highest);
        }
        return highest;
    }

    void raise(int hash, Track track, Turn turn) {
        floorsOf(track).raise(hash, turn);
    }

    /** See {@link KeyFloors#raiseAhead}. */
    void raiseAhead(int hash, Track track, Turn turn, int room) {
        floorsOf(track).raiseAhead(hash, turn, room);
    }

    /** Says that a join has released an event with a turn. Unless that was ahead itself, the join has caught up with the keys that are no further. */
    void onJoined(Turn turn) {
        KeyFloors<Turn> joined = others.get(Track.JOINED);
        if (joined != null && joined.hasKeysAhead() && !turn.seesMoreThan(highest())) {
            joined.catchUpTo(turn);
        }
    }

    void raiseAll(Turn turn) {
        any.raiseAll(turn);
    }

    /** Says that the events which a join holds may have been given too low a floor. */
    void raiseJoined(Turn turn) {
        if (hasJoin) {
            floorsOf(Track.JOINED).raiseAll(turn);
        }
    }

    <S> void raiseBy(KeyFloors<S> floors, Function<S, Turn> translate) {
        any.raiseBy(floors, translate);
        if (hasJoin) {
            floorsOf(Track.JOINED).raiseBy(floors, translate);
        }
    }

    /** @param inDetail whether to tell keys apart, which is for a range's next owner and not for a checkpoint */
    TurnFloors toStore(boolean inDetail) {
        any.settle();
        others.values().forEach(KeyFloors::settle);
        Turn ofAll = inDetail ? any.ofOthers() : any.highest();
        List<Lead> leads = new ArrayList<>();
        addLeads(Track.ANY, any, ofAll, inDetail, leads);
        others.forEach((track, floors) -> {
            Turn ofTrack = inDetail ? floors.ofOthers() : floors.highest();
            if (!ofTrack.equals(Turn.NONE)) {
                leads.add(new Lead(slice, ofTrack, track));
            }
            addLeads(track, floors, ofTrack, inDetail, leads);
        });
        return new TurnFloors(ofAll, List.copyOf(leads));
    }

    private void addLeads(Track track, KeyFloors<Turn> floors, Turn ofAll, boolean inDetail, List<Lead> leads) {
        floors.leadsBeyond(ofAll).forEach(lead -> leads.add(new Lead(lead.slice(), lead.floor(), track)));
        if (inDetail) {
            floors.hashesByFloor().forEach((turn, hashes) -> leads.add(new Lead(slice, turn, track, hashes, false)));
        }
        boolean isMarked = marksKeysAhead.getAsBoolean();
        floors.aheadByFloor().forEach((turn, hashes) -> leads.add(new Lead(slice, turn, track, hashes, isMarked)));
    }

    private KeyFloors<Turn> floorsOf(Track track) {
        return track.equals(Track.ANY)
                ? any
                : others.computeIfAbsent(track, _ -> new KeyFloors<>(Turn.NONE, Turn::raisedTo));
    }
}
