package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnFloors;
import dev.tidewater.engine.storage.checkpoint.TurnFloors.Track;
import java.util.Optional;

/** The cuts that one range's keys have seen, so that none goes back to an older table. The tables must be ready to be looked at. */
final class SeenCuts {
    /** Every key of a backfill is ahead while the tables change, and every commit of the range would list them. */
    private static final int ROOM_FOR_BACKFILLS = 256;

    private final RecordedTables tables;
    private final StampRule stamps;

    /** Of these turns only the cuts matter. */
    private final TrackFloors floors;

    /** Whether calls have gone by timestamps, so that only the {@link StampRule} knows what they saw. */
    private boolean isOutdated;

    SeenCuts(RecordedTables tables, StampRule stamps, TrackFloors floors, BroadcastPast past) {
        this.tables = tables;
        this.stamps = stamps;
        this.floors = floors;
        this.isOutdated = past.seen().isEmpty();
    }

    TableCut of(int hash, Track track) {
        refresh();
        return floors.of(hash, track).cut();
    }

    void raise(int hash, Track track, TableCut cut) {
        floors.raise(hash, track, floorOf(cut));
    }

    /** For a cut that the range's other calls have yet to come to. */
    void raiseAhead(int hash, Track track, TableCut cut, boolean isRetry) {
        floors.raiseAhead(hash, track, floorOf(cut), isRetry ? TurnFloors.MAX_KEYS_AHEAD : ROOM_FOR_BACKFILLS);
    }

    /** See {@link TrackFloors#onJoined}. */
    void onJoined(TableCut cut) {
        floors.onJoined(floorOf(cut));
    }

    void onCallByStamps() {
        isOutdated = true;
    }

    /** Empty while the times of the {@link StampRule} say more. */
    Optional<TurnFloors> toStore(boolean inDetail) {
        return isOutdated ? Optional.empty() : Optional.of(floors.toStore(inDetail));
    }

    void refresh() {
        if (isOutdated) {
            isOutdated = false;
            stamps.passFloorsTo(floors, millis -> floorOf(tables.cutAt(millis)));
        }
        TableCut begun = tables.takeNewFirstCuts();
        if (!begun.tables().isEmpty()) {
            // A table has been added, filled again or mended. The events that have waited for that see it done.
            Turn done = floorOf(begun);
            floors.raiseAll(done);
            floors.raiseJoined(done);
        }
    }

    private static Turn floorOf(TableCut cut) {
        return new Turn(Turn.NONE.dueMillis(), cut);
    }
}
