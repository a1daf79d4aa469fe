package dev.tidewater.examples.metering;

import dev.tidewater.api.Codec;
import dev.tidewater.api.ValueState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a meter's next few quarter hours will need from its history, read ahead.
 *
 * <p>Opening a slot needs the energy of three old ones, and all meters open a slot at the same moment. Read one by one,
 * that is three disk reads for nearly every event, for as long as it takes all meters to report. So a meter reads eight
 * hours' worth at a time, and meters take turns to do it.
 */
final class Outlook {
    static final Codec<List<Past>> CODEC = new PastCodec();

    /** The most slots that are read ahead. It is under half a day, so all that is read for a step this long is closed. */
    static final int SLOTS = 32;

    /** The energy of the slots a day, a week and a month before some slot. */
    record Past(long dayWh, long weekWh, long monthWh) {
        static final Past NOTHING = new Past(0, 0, 0);
    }

    /** The kept slots from one up to but not including another. */
    interface ClosedSlots {
        List<Map.Entry<Long, Slot>> closedIn(long from, long until);
    }

    private final String id;
    private final Meter meter;
    private final ClosedSlots closed;

    /** Its last entry is for the slot before {@link Meter#outlookUntil}. */
    private final ValueState<List<Past>> stored;

    Outlook(String id, Meter meter, ValueState<List<Past>> stored, ClosedSlots closed) {
        this.id = id;
        this.meter = meter;
        this.stored = stored;
        this.closed = closed;
    }

    /** The past of a slot that is being opened. Slots must be asked for in order. */
    Past take(long slot) {
        if (slot - Slot.PER_DAY < meter.oldest) {
            return Past.NOTHING;
        }
        List<Past> ahead = slot < meter.outlookUntil ? stored.orElse(List.of()) : readFrom(slot);
        int index = ahead.size() - (int) (meter.outlookUntil - slot);
        // Writing the rest back also keeps it among the newest state, which moves first and is recovered first.
        stored.set(ahead.subList(index + 1, ahead.size()));
        return ahead.get(index);
    }

    /** Reads on when nothing is left for the next slot: not as the open one begins, but at the meter's own time within it. */
    void renewIfDue(long ts) {
        long next = meter.newest + 1;
        if (meter.outlookUntil <= next
                && next - Slot.PER_DAY >= meter.oldest
                && ts - meter.newest * Slot.MILLIS >= Long.remainderUnsigned(turn(), Slot.MILLIS)) {
            renew();
        }
    }

    void renew() {
        stored.set(readFrom(meter.newest + 1));
    }

    /** Forgets what was read ahead, if a closed slot that has changed is part of it. */
    void onChanged(long slot) {
        if (isAhead(slot + Slot.PER_DAY) || isAhead(slot + Slot.PER_WEEK) || isAhead(slot + Slot.PER_MONTH)) {
            meter.outlookUntil = 0;
        }
    }

    private long turn() {
        return Meter.mix(0, id.hashCode());
    }

    private boolean isAhead(long slot) {
        return meter.newest < slot && slot < meter.outlookUntil;
    }

    private List<Past> readFrom(long slot) {
        int count = 1 + Math.floorMod((turn() >>> Integer.SIZE) - slot, SLOTS);
        long[] day = energies(slot - Slot.PER_DAY);
        long[] week = energies(slot - Slot.PER_WEEK);
        long[] month = energies(slot - Slot.PER_MONTH);
        List<Past> ahead = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            ahead.add(new Past(day[i], week[i], month[i]));
        }
        meter.outlookUntil = slot + count;
        return ahead;
    }

    /** Every meter asks for the same stretch, however much it keeps, so the engine can learn to load all three at once. */
    private long[] energies(long from) {
        long[] wh = new long[SLOTS];
        for (Map.Entry<Long, Slot> entry : closed.closedIn(from, from + SLOTS)) {
            wh[(int) (entry.getKey() - from)] = entry.getValue().wh();
        }
        return wh;
    }

    private static final class PastCodec implements Codec<List<Past>> {
        @Override
        public byte[] encode(List<Past> ahead) {
            Packer out = new Packer(3 * ahead.size());
            for (Past past : ahead) {
                out.varint(past.dayWh()).varint(past.weekWh()).varint(past.monthWh());
            }
            return out.finish();
        }

        @Override
        public List<Past> decode(byte[] bytes, int offset, int length) {
            List<Past> ahead = new ArrayList<>(SLOTS);
            Unpacker in = new Unpacker(bytes, offset);
            while (in.position() < offset + length) {
                ahead.add(new Past(in.varint(), in.varint(), in.varint()));
            }
            return ahead;
        }
    }
}
