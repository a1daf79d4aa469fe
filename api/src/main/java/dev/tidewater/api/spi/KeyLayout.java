package dev.tidewater.api.spi;

import java.util.HexFormat;

/**
 * For the engine, not for jobs: how a stage that reads a Kafka topic finds a key's state. It matters only if senders can
 * {@linkplain dev.tidewater.api.Codec#hasSeveralSpellings spell one key in several ways}, and it is fixed when the stage begins.
 */
public enum KeyLayout {
    /** By the bytes that the sender wrote, whatever they are. */
    SENDERS_BYTES,

    /** By those bytes too, but a record waits unless they are what the job's codec would write. */
    CHECKED,

    /** By the bytes of the job's codec. A stage in front reads the topic, and sends each record on under those. */
    REKEYED;

    private static final String FRONT = ".as-sent";
    private static final int MAX_NAME_CHARS = 80;

    /** The name of the stage that reads the topic for a re-keyed one. */
    public static String frontOf(String stage) {
        return stage + FRONT;
    }

    /** The internal topic between a re-keyed stage and its front. */
    public static String topicOf(String stage) {
        String legal =
                stage.substring(0, Math.min(stage.length(), MAX_NAME_CHARS)).replaceAll("[^A-Za-z0-9_-]", "-");
        return legal + (legal.equals(stage) ? "" : "-" + HexFormat.of().toHexDigits(stage.hashCode())) + "-rekeyed";
    }
}
