package dev.tidewater.verify.chaos.check.shop;

import dev.tidewater.verify.chaos.record.Entry;

/** The part of an output record that follows from the input. */
public record Line(String topic, String key, String text) {
    private static final String BAR = " | ";

    public static Line of(Entry.Emitted emitted) {
        int bar = emitted.value().indexOf(BAR);
        return new Line(
                emitted.topic(),
                emitted.key(),
                bar < 0 ? emitted.value() : emitted.value().substring(0, bar));
    }

    /** The part that may differ from run to run. */
    static Line restOf(Entry.Emitted emitted) {
        int bar = emitted.value().indexOf(BAR);
        return new Line(
                emitted.topic(), emitted.key(), bar < 0 ? "" : emitted.value().substring(bar + BAR.length()));
    }

    String word(int index) {
        String[] words = text.split(" ", -1);
        return index < words.length ? words[index] : "";
    }

    /** Garbage reads as -1, which the job never writes, so that it is reported and does not stop the check. */
    long number(int index) {
        try {
            return Long.parseLong(word(index));
        } catch (NumberFormatException _) {
            return -1;
        }
    }
}
