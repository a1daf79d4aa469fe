package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A savepoint as the control log knows it.
 *
 * <pre>
 * CUTTING → COPYING  every range's checkpoint is logged, which keeps its runs and spans from the collector
 * COPYING → DONE     each part has been replaced by its copy, and the manifest is in the store
 * either  → FAILED   no cut could be had, the store lost a run, or an operator gave up; never once all parts are copied
 * </pre>
 *
 * @param writers how many of the job's schemas had been at work by the cut
 * @param parts empty unless it is being copied
 * @param leavesTombstone whether it was taken by a build whose deletions do. Otherwise its absence says nothing
 * @param sequence see {@link Savepoint#sequence}
 */
public record LoggedSavepoint(
        @Field(1) SavepointId id,
        @Field(2) String label,
        @Field(3) long startedMillis,
        @Field(4) SaveStatus.Phase phase,
        @Field(5) int writers,
        @Field(6) List<Checkpoint> parts,
        @Field(7) String failure,
        @Field(value = 53, optional = true) boolean leavesTombstone,
        @Field(value = 340, optional = true) long sequence) {
    private static final int REMEMBERED = 16;

    public boolean isUnderWay() {
        return phase == SaveStatus.Phase.CUTTING || phase == SaveStatus.Phase.COPYING;
    }

    public List<Checkpoint> partsLeft() {
        return parts.stream().filter(part -> !id.holdsAllOf(part)).toList();
    }

    /** Whether it has failed in time for its job to go on. */
    boolean undoes(Stop stop) {
        return phase == SaveStatus.Phase.FAILED && stop.savepoint().equals(id) && !stop.isFinal();
    }

    /** Applies an event to the latest savepoints, oldest first. Only the last can be under way. */
    static void apply(ControlEvent.OfSavepoint event, List<LoggedSavepoint> latest) {
        latest.add(
                switch (event) {
                    case ControlEvent.SaveBegun(SavepointId id, String label, long millis, long sequence) ->
                        new LoggedSavepoint(
                                id, label, millis, SaveStatus.Phase.CUTTING, 0, List.of(), "", false, sequence);
                    case ControlEvent.SaveCut(int writers, List<Checkpoint> parts) ->
                        latest.removeLast().copying(writers, parts);
                    case ControlEvent.PartsSaved(List<Checkpoint> copies) ->
                        latest.removeLast().with(copies);
                    case ControlEvent.SaveEnded(Optional<String> failure, boolean tombstone) ->
                        latest.removeLast().ended(failure, tombstone);
                });
        if (latest.size() > REMEMBERED) {
            latest.removeFirst();
        }
    }

    private LoggedSavepoint copying(int writersByNow, List<Checkpoint> newParts) {
        return new LoggedSavepoint(
                id, label, startedMillis, SaveStatus.Phase.COPYING, writersByNow, newParts, "", false, sequence);
    }

    private LoggedSavepoint with(List<Checkpoint> copies) {
        Map<Epoch, Checkpoint> byEpoch = copies.stream().collect(Collectors.toMap(Checkpoint::epoch, copy -> copy));
        return copying(
                writers,
                parts.stream()
                        .map(part -> byEpoch.getOrDefault(part.epoch(), part))
                        .toList());
    }

    private LoggedSavepoint ended(Optional<String> why, boolean tombstone) {
        SaveStatus.Phase end = why.isPresent() ? SaveStatus.Phase.FAILED : SaveStatus.Phase.DONE;
        return new LoggedSavepoint(
                id, label, startedMillis, end, writers, List.of(), why.orElse(""), tombstone, sequence);
    }
}
