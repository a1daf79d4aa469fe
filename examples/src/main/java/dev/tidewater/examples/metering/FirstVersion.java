package dev.tidewater.examples.metering;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ValueSpec;

/**
 * Takes over the state of this job as Tidewater 0.1 shipped it, a meter at a time. That version kept the newest slot in the
 * meter's value rather than in the map, and had a second value into which it read history ahead.
 */
final class FirstVersion {
    /** That version gave its layout no name. It has three cached numbers, which are not written again. */
    static final String METER_FORMAT = "meter/1";

    static final ValueSpec<byte[]> OUTLOOK = new ValueSpec<>("outlook", Codecs.BYTES);

    private FirstVersion() {}

    /** Reads what follows the fields that both versions have in common. */
    static void decodeRest(Unpacker in, Meter meter) {
        in.varint();
        meter.slotToMigrate = new Slot(in.varint(), in.fixed());
    }

    /** A meter that is edited in an export is written again before it has been migrated. */
    static byte[] encodeRest(Packer out, Meter meter) {
        if (meter.slotToMigrate != null) {
            out.varint(0).varint(meter.slotToMigrate.wh()).fixed(meter.slotToMigrate.seal());
        }
        return out.finish();
    }

    static void migrate(Meter meter, KeyState state) {
        if (meter.slotToMigrate != null) {
            state.state(Metering.SLOTS).put(meter.newest, meter.slotToMigrate);
            state.state(OUTLOOK).clear();
            meter.slotToMigrate = null;
        }
    }
}
