package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.CopyingCodec;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.ValueSpec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The job that most seeds run. It uses every kind of state, and folds each event and all that it reads into a
 * digest, so that one lost, doubled or swapped event or one wrong cell shows in every later result.
 */
public final class Ledger {
    public static final String INPUT = "events";
    public static final String DEAD_LETTERS = "dead-letters";

    /** A key's state after some event, as the outputs give it. */
    public record Line(String key, int count, long digest) {
        public static final Codec<Line> CODEC = new CopyingCodec<>() {
            @Override
            public Line copy(Line line) {
                return line;
            }

            @Override
            public int maxBytes() {
                return 64;
            }

            @Override
            public byte[] encode(Line line) {
                return Codecs.STRING.encode(line.key + " " + line.count + " " + line.digest);
            }

            @Override
            public Line decode(byte[] bytes, int offset, int length) {
                String[] words = Codecs.STRING.decode(bytes, offset, length).split(" ", 3);
                return new Line(words[0], Integer.parseInt(words[1]), Long.parseLong(words[2]));
            }
        };
    }

    public static final Output<String, Line> TOTALS = Output.upserts("totals", Codecs.STRING, Line.CODEC);

    /** Not keyed like the input, so that many workers write to each of its partitions. */
    public static final Output<String, Line> ENTRIES = Output.appends("entries", Codecs.STRING, Line.CODEC);

    /** Many events write only this, which lets the engine overwrite their changes within a commit. */
    public static final ValueSpec<Line> LAST = new ValueSpec<>("last", Line.CODEC);

    // Some names begin with others, to catch a scan that runs on into its neighbour.
    private static final ValueSpec<byte[]> NOTE = new ValueSpec<>("slot", Codecs.BYTES);
    public static final MapSpec<Long, byte[]> SLOTS = new MapSpec<>("slots", Codecs.LONG, Codecs.BYTES);
    private static final MapSpec<byte[], Long> TAGS = new MapSpec<>("slots-tags", Codecs.BYTES, Codecs.LONG);
    private static final ListSpec<Long> HISTORY = new ListSpec<>("history", Codecs.LONG);

    private static final byte[] TAG_BYTES = {0, 1, (byte) 0x80, (byte) 0xFF};

    private Ledger() {}

    /** @param broken whether {@link LedgerEvent.Kind#THROW} throws just now */
    public static Job job(Partitioner partitioner, OnFailure onFailure, BooleanSupplier broken) {
        return job(partitioner, onFailure, broken, TOTALS, ENTRIES);
    }

    /** A topic has ids if any output to it says so. */
    public static Job jobWithIds(Partitioner partitioner, OnFailure onFailure, BooleanSupplier broken) {
        return job(partitioner, onFailure, broken, TOTALS, ENTRIES, TOTALS.withIds(), ENTRIES.withIds());
    }

    private static Job job(
            Partitioner partitioner, OnFailure onFailure, BooleanSupplier broken, Output<?, ?>... outputs) {
        return Job.reading(INPUT, Codecs.STRING, LedgerEvent.CODEC)
                .partitionedBy(partitioner)
                .keeping(LAST, NOTE, SLOTS, TAGS, HISTORY)
                .writing(outputs)
                .deadLetters(DEAD_LETTERS)
                .onFailure(onFailure)
                .answering((key, state) -> view(key, state))
                .process((key, event, context) -> {
                    apply(key, event, context);
                    if (event.kind() == LedgerEvent.Kind.REJECT) {
                        throw new BadRecordException("event " + event.id() + " asked to be rejected");
                    }
                    boolean mayThrow = event.kind() == LedgerEvent.Kind.THROW
                            || (event.kind() == LedgerEvent.Kind.LOOK_UP && onFailure != OnFailure.DEAD_LETTER);
                    if (mayThrow && broken.getAsBoolean()) {
                        throw new IllegalStateException("event " + event.id() + " found the job broken");
                    }
                });
    }

    static void apply(String key, LedgerEvent event, Context context) {
        Line last = context.state(LAST).orElse(new Line(key, 0, 0));
        long digest = mix(mix(last.digest(), event.id()), context.timestampMillis());
        long seen =
                event.kind() == LedgerEvent.Kind.LOOK_UP ? lookUp(last, event, context) : act(event, context, digest);
        Line line = new Line(key, last.count() + 1, mix(digest, seen));
        context.state(LAST).set(line);
        context.emit(TOTALS, key, line);
        if (makesAnEntry(event.id())) {
            context.emit(ENTRIES, "book-" + event.id() % 4, line);
        }
    }

    public static boolean makesAnEntry(int eventId) {
        return eventId % 3 != 0;
    }

    private static long lookUp(Line last, LedgerEvent event, Context context) {
        String call = Integer.toString(event.id());
        int step = Lookups.ask(context, last.key(), call, last.count(), last.digest(), 0);
        long seen = Arrays.hashCode(context.state(SLOTS).get((long) event.slot()));
        if (event.size() % 2 == 1) {
            Lookups.ask(context, last.key(), call, last.count(), last.digest(), step);
        }
        return seen;
    }

    /** Returns a hash of what it read. */
    private static long act(LedgerEvent event, KeyState state, long digest) {
        MapState<Long, byte[]> slots = state.state(SLOTS);
        long slot = event.slot();
        long seen = 0;
        switch (event.kind()) {
            case COUNT, LOOK_UP -> {}
            case PUT -> slots.put(slot, filler(digest, event.size()));
            case FILL, REJECT, THROW -> {
                for (int i = 0; i < event.size(); i++) {
                    slots.put(slot + i, filler(digest + i, i % 12));
                }
            }
            case GET -> seen = Arrays.hashCode(slots.get(slot));
            case CHASE -> seen = Arrays.hashCode(slots.get((long) (Arrays.hashCode(slots.get(slot)) & 63)));
            case REMOVE -> slots.remove(slot);
            case SCAN -> seen = hashSlots(slots.entries(slot, slot + event.size()));
            case SCAN_AND_REMOVE -> {
                slots.entries(slot, slot + event.size()).forEach(entry -> slots.remove(entry.getKey()));
                slots.put(slot + event.id() % 4, filler(digest, 2));
                seen = hashSlots(slots.entries(slot - 2, slot + event.size() + 2));
            }
            case SCAN_BACKWARD ->
                seen = hashSlots(slots.scan(null, slot + 8).descending().limit(event.size()).stream()
                        .toList());
            case THIN_OUT -> {
                for (Map.Entry<Long, byte[]> entry : slots.scan(slot, null).limit(event.size())) {
                    seen = mix(seen + entry.getKey(), Arrays.hashCode(entry.getValue()));
                    if (seen % 2 == 0) {
                        slots.remove(entry.getKey());
                    }
                }
            }
            case REMOVE_RANGE -> {
                slots.put(slot + 1, filler(digest, 3));
                slots.removeRange(slot, slot + event.size());
                slots.put(slot + event.id() % 4, filler(digest, 2));
                seen = event.id() % 2 == 0 ? 0 : hashSlots(slots.entries(slot - 2, slot + event.size() + 2));
            }
            case TRIM_LIST -> {
                state.state(HISTORY).removeFirst(event.size() % 3);
                state.state(HISTORY).removeLast(event.id() % 2);
                seen = state.state(HISTORY).scan().descending().first().orElse(0L);
            }
            case CLEAR_MAP -> {
                slots.clear();
                slots.put(slot, filler(digest, 1));
            }
            case TAG -> state.state(TAGS).put(tag(event), digest);
            case UNTAG -> state.state(TAGS).remove(tag(event));
            case READ_TAGS -> seen = hashTags(state.state(TAGS).entries(tag(event), new byte[] {-1, -1, -1, -1}));
            case APPEND -> {
                state.state(HISTORY).add(digest);
                seen = event.size() % 2 == 0 ? state.state(HISTORY).size() : 0;
            }
            case READ_LIST -> seen = state.state(HISTORY).get().hashCode();
            case CLEAR_LIST -> state.state(HISTORY).clear();
            case SET_NOTE -> state.state(NOTE).set(filler(digest, 16 * event.size()));
            case CLEAR_NOTE -> state.state(NOTE).clear();
            case READ_NOTE -> seen = Arrays.hashCode(state.state(NOTE).get());
            case GUARDED_GET -> seen = guardedGet(slots, slot);
        }
        return seen;
    }

    private static long guardedGet(MapState<Long, byte[]> slots, long slot) {
        try {
            return Arrays.hashCode(slots.get(slot));
        } catch (RuntimeException | Error e) {
            return -1;
        }
    }

    /** A line whose digest covers every cell of the key. */
    public static byte @Nullable [] view(String key, KeyState state) {
        Line last = state.state(LAST).get();
        if (last == null) {
            return null;
        }
        long hash = mix(last.digest(), hashSlots(state.state(SLOTS).entries()));
        hash = mix(hash, hashTags(state.state(TAGS).entries()));
        hash = mix(hash, state.state(HISTORY).get().hashCode());
        hash = mix(hash, Arrays.hashCode(state.state(NOTE).get()));
        return Line.CODEC.encode(new Line(key, last.count(), hash));
    }

    private static long hashSlots(List<Map.Entry<Long, byte[]>> entries) {
        long hash = 0;
        for (Map.Entry<Long, byte[]> entry : entries) {
            hash = mix(hash + entry.getKey(), Arrays.hashCode(entry.getValue()));
        }
        return hash;
    }

    private static long hashTags(List<Map.Entry<byte[], Long>> entries) {
        long hash = 0;
        for (Map.Entry<byte[], Long> entry : entries) {
            hash = mix(hash + entry.getValue(), Arrays.hashCode(entry.getKey()));
        }
        return hash;
    }

    /** Up to three of the bytes that encodings get wrong; often one tag begins with another. */
    private static byte[] tag(LedgerEvent event) {
        byte[] tag = new byte[event.size() % 4];
        for (int i = 0; i < tag.length; i++) {
            tag[i] = TAG_BYTES[(event.slot() >> (2 * i)) & 3];
        }
        return tag;
    }

    private static byte[] filler(long seed, int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) mix(seed, i / 2);
        }
        return bytes;
    }

    private static long mix(long hash, long value) {
        long mixed = (hash ^ value) * 0x9E3779B97F4A7C15L + 1;
        return mixed ^ (mixed >>> 29);
    }
}
