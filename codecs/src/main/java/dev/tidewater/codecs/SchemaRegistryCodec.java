package dev.tidewater.codecs;

import dev.tidewater.api.Codec;
import dev.tidewater.api.RemoteSchemaCodec;
import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Records as a {@link SchemaRegistry}'s clients write them. It is made by {@link AvroCodec#in}, {@link ProtobufCodec#in} or
 * {@link JsonCodec#in}. To state, internal topics and upgrades it is that codec, and asks no registry.
 */
public final class SchemaRegistryCodec<T> implements RemoteSchemaCodec<T> {
    /** Garbage may show a new id in every record. */
    private static final int MAX_UNANSWERED = 1024;

    /** Declarations are compared by their codecs, so each is made once. Topics that share a subject may each have another id. */
    private record Variant(
            Codec<?> stored,
            @Nullable String topic,
            @Nullable String subject,
            boolean isChosen,
            OutputIds ids) {}

    private final Codec<T> stored;
    private final RegistryFormat<T> format;
    private final SchemaRegistry registry;
    private final @Nullable String topic;
    private final @Nullable String subject;
    private final boolean isSubjectChosen;
    private final OutputIds ids;

    /** The header of what it writes. Null unless it has a subject. */
    private volatile @Nullable RegistryLookup<byte[]> header;

    // Guarded by this.
    private List<Integer> publishedIds = List.of();
    private boolean isHeaderInUse;

    // A codec shares these with those that are made from it.
    private final Map<Integer, RegistryLookup<RegistryFormat.Reader<T>>> readers;
    private final Map<Variant, SchemaRegistryCodec<T>> variants;

    SchemaRegistryCodec(Codec<T> stored, RegistryFormat<T> format, SchemaRegistry registry) {
        this.stored = stored;
        this.format = format;
        this.registry = registry;
        this.topic = null;
        this.subject = null;
        this.isSubjectChosen = false;
        this.ids = OutputIds.OF_THE_SCHEMA;
        this.header = null;
        this.readers = new ConcurrentHashMap<>();
        this.variants = new ConcurrentHashMap<>();
        variants.put(new Variant(stored, null, null, false, ids), this);
    }

    private SchemaRegistryCodec(
            SchemaRegistryCodec<T> origin,
            Codec<T> stored,
            @Nullable String topic,
            @Nullable String subject,
            boolean isSubjectChosen,
            OutputIds ids) {
        this.stored = stored;
        this.format = origin.format;
        this.registry = origin.registry;
        this.topic = topic;
        this.subject = subject;
        this.isSubjectChosen = isSubjectChosen;
        this.ids = ids;
        this.header = lookUpHeader(List.of());
        this.readers = origin.readers;
        this.variants = origin.variants;
    }

    /** Registers its schema under this subject, and not under {@code TOPIC-value} or {@code TOPIC-key}. */
    public SchemaRegistryCodec<T> withSubject(String name) {
        if (name.isBlank()) {
            throw new IllegalArgumentException("a subject needs a name");
        }
        return variant(stored, topic, name, true, ids);
    }

    @Override
    public SchemaRegistryCodec<T> forOutput(String topic, boolean isKey) {
        String itsSubject = isSubjectChosen ? subject : topic + (isKey ? "-key" : "-value");
        return variant(stored, topic, itsSubject, isSubjectChosen, OutputIds.OF_THE_SCHEMA);
    }

    @Override
    public SchemaRegistryCodec<T> keepingPublishedKeys(boolean areUpserts) {
        return variant(
                stored,
                topic,
                subject,
                isSubjectChosen,
                areUpserts && !isSubjectChosen ? OutputIds.KEPT : OutputIds.KEPT_IF_POSSIBLE);
    }

    @Override
    public Codec<T> forKeys() {
        return variant(stored.forKeys(), topic, subject, isSubjectChosen, ids);
    }

    @Override
    public synchronized void onPublishedWith(List<Integer> schemaIds) {
        if (isHeaderInUse || schemaIds.equals(publishedIds)) {
            return;
        }
        publishedIds = List.copyOf(schemaIds);
        // A warm-up may have chosen an id already, and as a rule the right one.
        RegistryLookup<byte[]> chosen = header;
        if (chosen == null
                || !chosen.isAnswered()
                || publishedIds.indexOf(outputSchemaId().orElseThrow()) != 0) {
            header = lookUpHeader(publishedIds);
        }
    }

    @Override
    public String outputSubject() {
        return subject == null ? "" : subject;
    }

    @Override
    public OptionalInt outputSchemaId() {
        return OptionalInt.of(RegistryFraming.idOf(header(), 0, RegistryFraming.HEADER_BYTES));
    }

    @Override
    public void requireOutputSchema() {
        synchronized (this) {
            header();
            isHeaderInUse = true;
        }
    }

    @Override
    public byte[] encodeOutput(T value) {
        return RegistryFraming.concat(header(), format.write(value, stored));
    }

    @Override
    public T decodeInput(byte[] bytes, int offset, int length) {
        RegistryFormat.Reader<T> reader = readerOf(RegistryFraming.idOf(bytes, offset, length));
        try {
            T value = reader.read(bytes, offset + RegistryFraming.HEADER_BYTES, length - RegistryFraming.HEADER_BYTES);
            return format.canonical(value, stored);
        } catch (UnknownSchemaException e) {
            throw RegistryFraming.underItsId(e, bytes, offset);
        } catch (MisreadException e) {
            throw RegistryFraming.unreadable(
                    RegistryFraming.headerOf(RegistryFraming.idOf(bytes, offset, length)), e.why());
        }
    }

    @Override
    public byte[] encode(T value) {
        return stored.encode(value);
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        return stored.decode(bytes, offset, length);
    }

    @Override
    public String format() {
        return stored.format();
    }

    @Override
    public String keyFormat() {
        return stored.keyFormat();
    }

    @Override
    public Set<String> olderFormats() {
        return stored.olderFormats();
    }

    @Override
    public String describeFields() {
        return stored.describeFields();
    }

    @Override
    public String describeValues() {
        return stored.describeValues();
    }

    private SchemaRegistryCodec<T> variant(
            Codec<T> itsStored,
            @Nullable String itsTopic,
            @Nullable String itsSubject,
            boolean isChosen,
            OutputIds itsIds) {
        return variants.computeIfAbsent(
                new Variant(itsStored, itsTopic, itsSubject, isChosen, itsIds),
                any -> new SchemaRegistryCodec<>(this, itsStored, itsTopic, itsSubject, isChosen, itsIds));
    }

    private @Nullable RegistryLookup<byte[]> lookUpHeader(List<Integer> recorded) {
        String name = subject;
        return name == null
                ? null
                : new RegistryLookup<>(registry, () -> ids.prefixOf(recorded, format, name, registry));
    }

    private byte[] header() {
        RegistryLookup<byte[]> lookup = header;
        if (lookup == null) {
            throw new IllegalStateException(
                    "a codec that is in(registry) needs a subject to write; give it to an Output as it is, or call withSubject(...)");
        }
        return lookup.get();
    }

    private RegistryFormat.Reader<T> readerOf(int id) {
        RegistryLookup<RegistryFormat.Reader<T>> lookup = readers.get(id);
        if (lookup == null) {
            if (readers.values().stream().filter(other -> !other.isAnswered()).count() >= MAX_UNANSWERED) {
                readers.values().removeIf(other -> !other.isAnswered());
            }
            lookup = readers.computeIfAbsent(id, any -> new RegistryLookup<>(registry, () -> fetchReader(id)));
        }
        return lookup.get();
    }

    private RegistryFormat.Reader<T> fetchReader(int id) throws IOException {
        byte[] named = RegistryFraming.headerOf(id);
        SchemaText written = registry.schemaOf(id)
                .orElseThrow(() -> new UnknownSchemaException(
                        named, "The registry has no such id. Check that the sender uses the same registry"));
        try {
            if (!written.type().equals(format.type().name())) {
                throw new IllegalArgumentException("it is " + written.type() + ", and not " + format.type());
            }
            return format.readerOf(written);
        } catch (IllegalArgumentException e) {
            throw RegistryFraming.unreadable(named, String.valueOf(e.getMessage()));
        }
    }
}
