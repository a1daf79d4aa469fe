package dev.tidewater.examples.metering;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.examples.metering.Event.Profile;
import dev.tidewater.examples.metering.Event.Reading;
import java.util.Arrays;

/** Events as JSON. Nearly all are readings in one exact form, which is read without a general parser. */
final class EventCodec implements Codec<Event> {
    @Override
    public Event decode(byte[] bytes, int offset, int length) {
        Reading reading = PlainReading.parse(bytes, offset, length);
        return reading != null ? reading : EventParser.parse(bytes, offset, length);
    }

    @Override
    public byte[] encode(Event event) {
        String fields;
        if (event instanceof Reading reading) {
            fields = "\"wh\":" + reading.wh() + ",\"volts\":" + reading.volts();
        } else if (event instanceof Profile profile) {
            fields = "\"profile\":" + Arrays.toString(profile.wh());
        } else {
            fields = "\"bill\":true";
        }
        return Codecs.STRING.encode("{\"ts\":" + event.ts() + "," + fields + "}");
    }
}
