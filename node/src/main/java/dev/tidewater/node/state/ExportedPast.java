package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.EndConfirmation;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.checkpoint.PendingTombstones;
import dev.tidewater.engine.storage.checkpoint.SourcePosition;
import dev.tidewater.engine.storage.checkpoint.TombstoneRetention;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/** An {@link InputPast} as fields of each range of its stage. So are a range's own notes about its tables. */
final class ExportedPast {
    private static final String BEGUN = "begun";
    private static final String LOAD_START = "load_start";
    private static final String KEPT = "tombstones_kept_ms";
    private static final String EXPIRED_BEFORE = "tombstones_expired_before";
    private static final String JOIN_ORDER = "join_order";
    private static final String GAPS = "accepted_gaps";
    private static final String GAPS_ASKED = "accepted_gaps_at";

    private static final String GROWTH_CUTS = "growth_cuts";

    private static final String UNREAD_SINCE = "unread_since";
    private static final String LOAD_END = "load_end";
    private static final String UNREAD_AFTER_LOAD = "unread_after_load_since";
    private static final String PENDING = "pending_tombstones";
    private static final String BROADCAST = "broadcast";
    private static final String SWEPT_DELETION = "swept_deletion";
    private static final String CONFIRMED_END = "confirmed_end";

    private ExportedPast() {}

    static void write(InputPast past, JsonGenerator out) throws IOException {
        if (past.hasBegun().isPresent()) {
            out.writeBooleanField(BEGUN, past.hasBegun().get());
        }
        if (past.loadStartMillis().isPresent()) {
            out.writeNumberField(LOAD_START, past.loadStartMillis().get());
        }
        if (past.joinOrder().isPresent()) {
            out.writeStringField(JOIN_ORDER, past.joinOrder().get().word());
        }
        if (past.retention().isPresent()) {
            out.writeNumberField(KEPT, past.retention().get().keptMillis());
            out.writeNumberField(EXPIRED_BEFORE, past.retention().get().expiredBeforeMillis());
        }
        if (past.acceptedGaps().isPresent()) {
            writeEnds(GAPS, past.acceptedGaps().get().ends(), out);
            out.writeNumberField(GAPS_ASKED, past.acceptedGaps().get().askedMillis());
        }
    }

    static InputPast read(ExportLine line) {
        return new InputPast(
                line.optionalFlag(BEGUN),
                numberIn(line, LOAD_START),
                numberIn(line, KEPT).map(kept -> new TombstoneRetention(kept, line.number(EXPIRED_BEFORE))),
                numberIn(line, GAPS_ASKED).map(asked -> new InputPast.AcceptedGaps(endsIn(line, GAPS), asked)),
                line.optionalText(JOIN_ORDER).map(JoinOrder::named));
    }

    static void writeCuts(List<GrowthCut> cuts, JsonGenerator out) throws IOException {
        if (cuts.isEmpty()) {
            return;
        }
        out.writeArrayFieldStart(GROWTH_CUTS);
        for (GrowthCut cut : cuts) {
            out.writeStartObject();
            writeEnds("ends", cut.ends(), out);
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    static List<GrowthCut> readCuts(ExportLine line) {
        return line.objects(GROWTH_CUTS)
                .map(cut -> new GrowthCut(endsIn(cut, "ends")))
                .toList();
    }

    private static void writeEnds(String name, List<Long> ends, JsonGenerator out) throws IOException {
        out.writeArrayFieldStart(name);
        for (long end : ends) {
            out.writeStartObject();
            out.writeNumberField("before", end);
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    private static List<Long> endsIn(ExportLine line, String name) {
        return line.objects(name).map(end -> end.number("before")).toList();
    }

    /** During a load the time holds only from the load's end on, so it has a name that an older import does not take. */
    static void writeLoad(SourcePosition position, JsonGenerator out) throws IOException {
        if (position.loadEnd() != 0) {
            out.writeNumberField(LOAD_END, position.loadEnd());
        }
        if (position.unreadSinceMillis() != 0) {
            out.writeNumberField(
                    position.loadEnd() == 0 ? UNREAD_SINCE : UNREAD_AFTER_LOAD, position.unreadSinceMillis());
        }
        if (position.pendingTombstones().isPresent()) {
            PendingTombstones pending = position.pendingTombstones().get();
            out.writeObjectFieldStart(PENDING);
            out.writeNumberField("from", pending.from());
            out.writeNumberField("until", pending.until());
            out.writeNumberField("leader_epoch", pending.servingEpoch());
            out.writeEndObject();
        }
    }

    /** Adds what {@link #writeLoad} wrote. */
    static Checkpoint readLoad(ExportLine line, Checkpoint part) {
        long loadEnd = line.optionalNumber(LOAD_END).orElse(0);
        String since = loadEnd == 0 ? UNREAD_SINCE : UNREAD_AFTER_LOAD;
        return part.withUnreadSince(line.optionalNumber(since).orElse(0), loadEnd)
                .withPendingTombstones(Optional.ofNullable(line.fields().get(PENDING))
                        .map(ExportLine::of)
                        .map(pending -> new PendingTombstones(
                                pending.number("from"),
                                pending.number("until"),
                                Math.clamp(pending.number("leader_epoch"), -1, Integer.MAX_VALUE))));
    }

    /** It is the range's own, and nothing in it is for editing. */
    static void writeBroadcast(Optional<BroadcastPast> past, JsonGenerator out) throws IOException {
        if (past.isPresent()) {
            out.writeBinaryField(BROADCAST, BroadcastPast.FORMAT.encode(past.get()));
        }
    }

    static Optional<BroadcastPast> readBroadcast(ExportLine line) {
        try {
            return line.optionalText(BROADCAST).map(Base64.getDecoder()::decode).map(BroadcastPast.FORMAT::decode);
        } catch (MalformedException | IllegalArgumentException e) {
            throw new IllegalArgumentException("its field broadcast has been changed; restore it, or leave it out", e);
        }
    }

    static void writeSweptDeletion(Checkpoint part, JsonGenerator out) throws IOException {
        if (part.sweptDeletionMillis() != 0) {
            out.writeNumberField(SWEPT_DELETION, part.sweptDeletionMillis());
        }
    }

    static long readSweptDeletion(ExportLine line) {
        return line.optionalNumber(SWEPT_DELETION).orElse(0);
    }

    static void writeConfirmation(SourcePosition position, JsonGenerator out) throws IOException {
        if (position.confirmation().isPresent()) {
            out.writeObjectFieldStart(CONFIRMED_END);
            out.writeNumberField("at", position.confirmation().get().timeOfDayMillis());
            out.writeNumberField("join_clock", position.confirmation().get().progressMillis());
            if (position.confirmation().get().electedMillis() != 0) {
                out.writeNumberField("elected", position.confirmation().get().electedMillis());
            }
            out.writeEndObject();
        }
    }

    static Optional<EndConfirmation> readConfirmation(ExportLine line) {
        return Optional.ofNullable(line.fields().get(CONFIRMED_END))
                .map(ExportLine::of)
                .map(end -> new EndConfirmation(
                        timeIn(end, "join_clock"),
                        timeIn(end, "at"),
                        end.optionalNumber("elected").orElse(0)));
    }

    private static long timeIn(ExportLine line, String name) {
        long millis = line.number(name);
        if (millis < 0) {
            throw new IllegalArgumentException(
                    "its field " + CONFIRMED_END + " has a time before 1970; restore it, or leave it out");
        }
        return millis;
    }

    private static Optional<Long> numberIn(ExportLine line, String name) {
        return line.optionalNumber(name).stream().boxed().findAny();
    }
}
