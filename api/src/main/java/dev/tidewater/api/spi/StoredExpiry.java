package dev.tidewater.api.spi;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * For tools, not for jobs: lays out a state that has a {@link Ttl} as a job would have, with its stamps, its queue and its timer.
 *
 * @param declared as its author gave it
 * @param readableMillis for how long after its end reads and mends still find a cell
 */
public record StoredExpiry(StateSpec declared, Timer.Domain domain, long readableMillis) {
    private static final Codec<Stamped<byte[]>> STAMPED = Stamped.codec(Codecs.BYTES);
    private static final byte[] WHOLE = {};

    /** Takes one key's cells, under the names that they are stored by. */
    public interface Cells {
        void put(String state, byte[] subKey, byte[] value);

        void setTimer(Timer timer);
    }

    public StoredExpiry(StateSpec declared, Timer.Domain domain) {
        this(declared, domain, 0);
    }

    /** A read or a mend at this time finds the cells that end after the result. */
    public long hidesThrough(long millis) {
        return Math.max(millis, Long.MIN_VALUE + readableMillis) - readableMillis;
    }

    /** A stage's states that expire, by their authors' names for them. */
    public static Map<String, StoredExpiry> of(Stage<?, ?> stage) {
        return stage.function() instanceof Expiry.AroundEvents<?, ?> around
                ? around.expiry().stored()
                : Map.of();
    }

    /** For how long after their end a stage keeps the cells that expire in event time. */
    public static long latenessMillisOf(Stage<?, ?> stage) {
        return stage.function() instanceof Expiry.AroundEvents<?, ?> around
                ? around.expiry().latenessMillis()
                : 0;
    }

    /** Whether the cells of this name are its values, entries or elements. */
    public boolean isStoredAs(String name) {
        return name.equals(declared.name() + (declared instanceof ListSpec<?> ? Expiry.QUEUE : Expiry.STAMPED));
    }

    /** Whether any of a stage's states expires in event time. */
    public static boolean isInEventTime(Stage<?, ?> stage) {
        return of(stage).values().stream().anyMatch(expiry -> expiry.domain() == Timer.Domain.EVENT_TIME);
    }

    /** The names under which a stage stores what expires by the time of day. */
    public static Set<String> storedByTimeOfDay(Stage<?, ?> stage) {
        return of(stage).values().stream()
                .filter(expiry -> expiry.domain() == Timer.Domain.PROCESSING_TIME)
                .flatMap(expiry -> stage.states().stream().map(StateSpec::name).filter(expiry::isStoredAs))
                .collect(Collectors.toSet());
    }

    /** Takes a stored cell apart, leaving its value encoded. */
    public static Stamped<byte[]> unstamp(byte[] bytes, int offset, int length) {
        return STAMPED.decode(bytes, offset, length);
    }

    /**
     * Writes a value, an entry or an element. After a key's last one, call {@link #finish}.
     *
     * @param position one more than that of the one before
     * @param mapKey used only for a map
     */
    public void write(Cells out, long position, byte[] mapKey, byte[] value, long expiresMillis) {
        String cells = declared.name() + Expiry.STAMPED;
        String queue = declared.name() + Expiry.QUEUE;
        if (declared instanceof ValueSpec<?>) {
            out.put(cells, WHOLE, STAMPED.encode(new Stamped<>(expiresMillis, value)));
        } else if (declared instanceof ListSpec<?>) {
            out.put(queue, Codecs.LONG.encode(position), STAMPED.encode(new Stamped<>(expiresMillis, value)));
        } else {
            out.put(cells, mapKey, STAMPED.encode(new Stamped<>(expiresMillis, position, value)));
            out.put(queue, Codecs.LONG.encode(position), STAMPED.encode(new Stamped<>(expiresMillis, mapKey)));
        }
    }

    /** Closes a key's state, whose positions ran from one up to but not including another. */
    public void finish(Cells out, long first, long end, long firstExpiresMillis) {
        if (!(declared instanceof ValueSpec<?>)) {
            ValueSpec<DueQueue.Ends> ends = new DueQueue.Spec<>(declared.name() + Expiry.QUEUE, Codecs.BYTES).ends();
            out.put(ends.name(), WHOLE, ends.codec().encode(new DueQueue.Ends(first, end)));
        }
        out.setTimer(new Timer(domain, firstExpiresMillis, Expiry.TAG_START + declared.name()));
    }

    /** The cell that replaces a living one and expires when that would have. It is null if the cell is to be deleted. */
    public byte @Nullable [] inPlaceOf(Stamped<byte[]> living, byte @Nullable [] value) {
        if (value != null) {
            return STAMPED.encode(new Stamped<>(living.endMillis(), living.ticket(), value));
        }
        // A value's cell stays for as long as its timer does.
        return declared instanceof ValueSpec<?> ? STAMPED.encode(new Stamped<>(Long.MIN_VALUE, null)) : null;
    }

    /** Whether a timer is one that deletes expired state. */
    public static boolean isSweep(Timer timer) {
        return timer.tag().startsWith(Expiry.TAG_START);
    }
}
