package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.KeyUse;
import dev.tidewater.engine.protocol.CallSite;
import java.util.Arrays;

/** Keeps a {@linkplain KeyLayout#CHECKED checked} stage from giving one key two states. */
final class KeyCheck {
    private KeyCheck() {}

    /** Whether another sender could have written this key in other bytes, which would be in another partition. */
    static <K> boolean fails(Stage<K, ?> stage, K key, byte[] sent, KeySpelling spelling) {
        return stage.keyLayout() == KeyLayout.CHECKED
                && stage.keyUse() != KeyUse.NONE
                && !Arrays.equals(sent, spelling.keysOf(stage).encode(key));
    }

    static RuntimeException refusal(Stage<?, ?> stage) {
        return new IllegalStateException(
                ("its key is not spelt as the job's codec would write it, and stage %s finds state by the sender's bytes."
                                + " If every sender that the topic has had writes a key in the same bytes, upgrade to the same jar with --same-key-bytes %s."
                                + " If the state was imported, import it again with that option and the senders' \"key_bytes\" instead."
                                + " If senders differ, the state belongs behind keyBy(...), with inTimeOrder() for a function that has timers")
                        .formatted(stage.name(), CallSite.quoted(stage.name())));
    }
}
