package dev.tidewater.codecs;

import dev.tidewater.api.Codec;
import dev.tidewater.api.RemoteSchemaCodec;
import dev.tidewater.api.UnknownSchemaException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records as a {@link SchemaRegistry}'s clients write them. It is made by {@link AvroCodec#in}, {@link ProtobufCodec#in} or
 * {@link JsonCodec#in}. To state, internal topics and upgrades it is that codec, and asks no registry.
 */
public final class SchemaRegistryCodec<T> implements RemoteSchemaCodec<T> {
    /** Declarations are compared by their codecs, which are equal if this is. Topics that share a subject may each have another id. */
    private record Declaration(
            Codec<?> stored,
            @Nullable String topic,
            @Nullable String subject,
            boolean isChosen,
            OutputIds ids) {}

    /** Each is made once. */
    private record Variant(Declaration declaration, List<String> readSubjects) {}

    private final Codec<T> stored;
    private final RegistryFormat<T> format;
    private final SchemaRegistry registry;
    private final @Nullable String topic;
    private final @Nullable String subject;
    private final boolean isSubjectChosen;
    private final OutputIds ids;
    private final Declaration declaration;
    private final WriterSchemas<T> writers;

    /** The header of what it writes. Null unless it has a subject. */
    private volatile @Nullable RegistryLookup<byte[]> header;

    /** The codec that this is the canonical form of, which is the one that is told which id to write. */
    private final @Nullable SchemaRegistryCodec<T> asGiven;

    private volatile @Nullable Codec<T> canonical;

    // Guarded by this.
    private List<Integer> publishedIds = List.of();
    private boolean isHeaderInUse;

    // A codec shares these with those that are made from it.
    private final Map<List<String>, WriterSchemas<T>> writersBySubjects;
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
        this.asGiven = null;
        this.declaration = new Declaration(stored, null, null, false, ids);
        this.writersBySubjects = new ConcurrentHashMap<>();
        this.writers = writersUnder(List.of());
        this.variants = new ConcurrentHashMap<>();
        variants.put(new Variant(declaration, List.of()), this);
    }

    private SchemaRegistryCodec(
            SchemaRegistryCodec<T> origin, Codec<T> stored, Variant variant, @Nullable SchemaRegistryCodec<T> asGiven) {
        this.asGiven = asGiven;
        this.declaration = variant.declaration();
        this.stored = stored;
        this.format = origin.format;
        this.registry = origin.registry;
        this.topic = declaration.topic();
        this.subject = declaration.subject();
        this.isSubjectChosen = declaration.isChosen();
        this.ids = declaration.ids();
        this.header = lookUpHeader(List.of());
        this.writersBySubjects = origin.writersBySubjects;
        this.writers = asGiven == null ? writersUnder(variant.readSubjects()) : asGiven.writers;
        this.variants = origin.variants;
    }

    /**
     * Registers its schema under this subject, and not under {@code TOPIC-value} or {@code TOPIC-key}. An input's ids are looked up under
     * it first. It may begin with a context, as {@code :.linked:orders} does, and for an input {@code :.linked:} alone will do.
     */
    public SchemaRegistryCodec<T> withSubject(String name) {
        if (name.isBlank()) {
            throw new IllegalArgumentException("a subject needs a name");
        }
        return variant(stored, topic, name, true, ids);
    }

    /** It tries the subjects that Confluent's three naming strategies would give. */
    @Override
    public Codec<T> forInput(String topic, boolean isKey) {
        Stream<String> named = Stream.of(isSubjectChosen ? subject : null, subjectOf(topic, isKey))
                .filter(Objects::nonNull);
        Stream<String> byRecord = format.recordName().stream().flatMap(name -> Stream.of(topic + "-" + name, name));
        return variant(
                stored,
                new Variant(
                        declaration, Stream.concat(named, byRecord).distinct().toList()));
    }

    @Override
    public SchemaRegistryCodec<T> forOutput(String topic, boolean isKey) {
        String itsSubject = isSubjectChosen ? subject : subjectOf(topic, isKey);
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
    public Codec<T> canonical() {
        Codec<T> made = canonical;
        if (made == null) {
            Declaration declared = new Declaration(stored.canonical(), topic, subject, isSubjectChosen, ids);
            made = declared.equals(declaration)
                    ? this
                    : new SchemaRegistryCodec<>(this, stored.canonical(), new Variant(declared, List.of()), this);
            canonical = made;
        }
        return made;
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
        RegistryFormat.Reader<T> reader = writers.readerOf(RegistryFraming.idOf(bytes, offset, length));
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
    public Optional<String> unreadFieldIn(byte[] bytes, int offset, int length) {
        return writers.readerOf(RegistryFraming.idOf(bytes, offset, length))
                .unreadFieldIn(bytes, offset + RegistryFraming.HEADER_BYTES, length - RegistryFraming.HEADER_BYTES);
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
    public Map<String, String> keyPrints() {
        return stored.keyPrints();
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

    @Override
    public boolean equals(Object other) {
        return other instanceof SchemaRegistryCodec<?> that
                && format.equals(that.format)
                && registry.equals(that.registry)
                && declaration.equals(that.declaration);
    }

    @Override
    public int hashCode() {
        return declaration.hashCode();
    }

    private static String subjectOf(String topic, boolean isKey) {
        return topic + (isKey ? "-key" : "-value");
    }

    private WriterSchemas<T> writersUnder(List<String> subjects) {
        return writersBySubjects.computeIfAbsent(subjects, any -> new WriterSchemas<>(format, registry, subjects));
    }

    private SchemaRegistryCodec<T> variant(
            Codec<T> itsStored,
            @Nullable String itsTopic,
            @Nullable String itsSubject,
            boolean isChosen,
            OutputIds itsIds) {
        Declaration declared = new Declaration(itsStored, itsTopic, itsSubject, isChosen, itsIds);
        return variant(
                itsStored, new Variant(declared, Stream.ofNullable(itsSubject).toList()));
    }

    private SchemaRegistryCodec<T> variant(Codec<T> itsStored, Variant variant) {
        return variants.computeIfAbsent(variant, any -> new SchemaRegistryCodec<>(this, itsStored, variant, null));
    }

    private @Nullable RegistryLookup<byte[]> lookUpHeader(List<Integer> recorded) {
        String name = subject;
        return name == null
                ? null
                : new RegistryLookup<>(registry, () -> ids.prefixOf(recorded, format, name, registry));
    }

    private byte[] header() {
        RegistryLookup<byte[]> lookup = asGiven == null ? header : asGiven.header;
        if (lookup == null) {
            throw new IllegalStateException(
                    "a codec that is in(registry) needs a subject to write; give it to an Output as it is, or call withSubject(...)");
        }
        return lookup.get();
    }
}
