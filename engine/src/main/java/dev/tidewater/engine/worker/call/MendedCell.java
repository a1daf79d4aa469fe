package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.Stamped;
import dev.tidewater.api.spi.StateAt;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.storage.schema.ReadersBytes;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The value or entry that a {@link Mend} names, as a read would show it. What cannot be done throws {@link IllegalArgumentException}. */
final class MendedCell {
    private final Stage<?, ?> stage;
    private final Mend mend;
    private final KeySpelling spelling;
    private final StateAt state;
    private final StateSpec stored;
    private final @Nullable StoredExpiry expiry;
    private final StateSpec declared;

    /** With its stamp, if it has one. */
    private final Optional<byte[]> living;

    MendedCell(Stage<?, ?> stage, Mend mend, KeySpelling spelling, StateAt state) {
        this.stage = stage;
        this.mend = mend;
        this.spelling = spelling;
        this.state = state;
        this.stored = StoredState.mendable(stage, mend.state(), mend.at().isPresent());
        this.expiry = StoredExpiry.of(stage).get(mend.state());
        this.declared = expiry == null ? stored : expiry.declared();
        byte[] bytes =
                mend.at().isPresent() ? asMap().get(mend.at().get()) : asValue().get();
        this.living = Optional.ofNullable(bytes).filter(this::lives);
    }

    boolean exists() {
        return living.isPresent();
    }

    String version() {
        return living.map(bytes -> Mend.versionOf(bytes, 0, bytes.length)).orElse(Mend.NONE);
    }

    Optional<byte[]> value() {
        return expiry == null ? living : living.map(bytes -> unstamp(bytes).value());
    }

    /** Returns the new value. One that expires does so when the old one would have, so its timer and its place in a queue stay right. */
    Optional<byte[]> change() {
        MendRule<?> rule = stage.mendRuleOf(stored);
        if (rule != null && (!exists() || mend.value().isEmpty())) {
            throw new IllegalArgumentException(
                    "the state '" + mend.state()
                            + "' belongs to a step of the pipeline, so what it has can be replaced, but not added to or deleted");
        }
        if (!exists()) {
            requireThatItCanBeAdded();
        }
        Optional<byte[]> after = mend.value().map(given -> checked(valueCodec(), given, rule));
        byte[] cell = after.orElse(null);
        if (expiry != null) {
            cell = expiry.inPlaceOf(unstamp(living.orElseThrow()), cell);
        }
        write(cell);
        return after;
    }

    private void requireThatItCanBeAdded() {
        if (expiry != null) {
            throw new IllegalArgumentException("the state '" + mend.state()
                    + "' has a time to live, which counts from an event, so a mend cannot add to it");
        }
        if (declared instanceof MapSpec<?, ?> map) {
            if (!ReadersBytes.areSafeFor(map.keyCodec())) {
                throw new IllegalArgumentException(
                        "there is no such entry, and none can be added to a map whose keys have a codec of the job's own");
            }
            byte[] at = mend.at().orElseThrow();
            var _ = map.keyCodec().decode(at, 0, at.length);
        }
    }

    /** What is stored has been through this worker's own codec, so the job can read it. */
    @SuppressWarnings("unchecked") // A rule is for the values of its state.
    private <T> byte[] checked(Codec<T> codec, byte[] given, @Nullable MendRule<?> rule) {
        T value = Objects.requireNonNull(codec.decode(given, 0, given.length), "the value is null");
        if (rule != null) {
            byte[] before = value().orElseThrow();
            value = ((MendRule<T>) rule).replace(codec.decode(before, 0, before.length), value, state);
        }
        return codec.encode(value);
    }

    private Codec<?> valueCodec() {
        return declared instanceof MapSpec<?, ?> map
                ? spelling.applyTo(map.valueCodec())
                : ((ValueSpec<?>) declared).codec();
    }

    private void write(byte @Nullable [] cell) {
        if (mend.at().isEmpty() && cell == null) {
            asValue().clear();
        } else if (mend.at().isEmpty()) {
            asValue().set(Objects.requireNonNull(cell));
        } else if (cell == null) {
            asMap().remove(mend.at().get());
        } else {
            asMap().put(mend.at().get(), cell);
        }
    }

    private boolean lives(byte[] bytes) {
        return expiry == null || unstamp(bytes).endMillis() > expiry.hidesThrough(state.millisIn(expiry.domain()));
    }

    private static Stamped<byte[]> unstamp(byte[] bytes) {
        return StoredExpiry.unstamp(bytes, 0, bytes.length);
    }

    private ValueState<byte[]> asValue() {
        return state.state(new ValueSpec<>(stored.name(), Codecs.BYTES));
    }

    private MapState<byte[], byte[]> asMap() {
        return state.state(new MapSpec<>(stored.name(), Codecs.BYTES, Codecs.BYTES));
    }
}
