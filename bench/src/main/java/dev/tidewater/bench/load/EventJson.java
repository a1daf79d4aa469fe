package dev.tidewater.bench.load;

import dev.tidewater.bench.oracle.Event;
import dev.tidewater.bench.oracle.History;
import java.nio.charset.StandardCharsets;

/** Writes events as the job reads them. Not safe for two threads. */
final class EventJson {
    private final StringBuilder text = new StringBuilder();
    private final History history;

    EventJson(History history) {
        this.history = history;
    }

    byte[] encode(int meter, Event event) {
        text.setLength(0);
        text.append("{\"ts\":");
        switch (event) {
            case Event.Reading(long ts, int wh, int volts) ->
                text.append(ts)
                        .append(",\"wh\":")
                        .append(wh)
                        .append(",\"volts\":")
                        .append(volts);
            case Event.Bill(long ts) -> text.append(ts).append(",\"bill\":true");
            case Event.Profile profile -> append(profile);
            case Event.HistoryDay(int day) -> append(history.profile(meter, day));
        }
        return text.append('}').toString().getBytes(StandardCharsets.ISO_8859_1);
    }

    private void append(Event.Profile profile) {
        text.append(profile.ts()).append(",\"profile\":[");
        for (int wh : profile.wh()) {
            text.append(wh).append(',');
        }
        text.setCharAt(text.length() - 1, ']');
    }
}
