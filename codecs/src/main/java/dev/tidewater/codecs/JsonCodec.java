package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A Java record, or any other type that Jackson can bind, as JSON. Needs {@code jackson-databind}. */
public final class JsonCodec<T> implements Codec<T> {
    private static final ObjectMapper STRICT = mapper().build();
    private static final byte[] NO_PROPERTIES = {'{', '}'};
    private static final byte[] NULL = {'n', 'u', 'l', 'l'};

    /** How Jackson complains of the type when a field comes again after the constructor has been called. */
    private static final String SET_AGAIN = "No fallback setter";

    /** What is written in a fixed order. */
    private enum Sorting {
        /** Only maps, if the mapper says so. */
        NONE,

        /** Also what is declared as a set with no order of its own. */
        DECLARED_SETS,

        /** Whatever equal values may differ in. */
        ALL
    }

    private final Class<T> type;
    private final ObjectReader reader;
    private final ObjectReader inputReader;
    private final ObjectWriter writer;
    private final ObjectWriter outputWriter;
    private final ObjectMapper mapper;
    private final JsonLosses losses;
    private final JsonUnreadFields unreadFields;
    private final Sorting sorting;
    private final boolean sortsSets;
    private final boolean isForKeys;
    private final boolean isFlatRecord;
    private final @Nullable JsonFlatWriter flatWriter;

    /** Made when it is first asked for, and then kept, since declarations are compared by their codecs. */
    private @Nullable JsonCodec<T> forKeys;

    private volatile @Nullable JsonCodec<T> canonical;

    private JsonCodec(Class<T> type, ObjectMapper mapper, Sorting sorting, boolean isForKeys) {
        this.type = type;
        this.mapper = mapper;
        this.reader = mapper.readerFor(type).with(withAnyNames(mapper));
        this.inputReader = JsonInputs.checkedIn(mapper).readerFor(type);
        this.sorting = sorting;
        this.sortsSets = sorting != Sorting.NONE && JsonFields.hasUnorderedSet(type, mapper);
        this.isForKeys = isForKeys;
        this.isFlatRecord = mapper.equals(STRICT) && JsonFlatRecords.isFlat(type, mapper);
        this.flatWriter = isFlatRecord && !isForKeys ? JsonFlatWriter.of(type, mapper) : null;
        ObjectMapper plain = JsonEmptyObjects.refusedIn(mapper);
        ObjectMapper publishing = isForKeys ? plain : JsonOrderedMaps.keptIn(plain, type);
        // Other programs expect ISO 8601, which has offsets and no regions.
        ObjectMapper storing = isForKeys || !JsonTimes.HAS_JAR ? publishing : JsonZones.keptIn(publishing);
        this.outputWriter = sortingIn(publishing).writerFor(type);
        this.writer = sortingIn(storing).writerFor(type);
        this.unreadFields = new JsonUnreadFields(mapper, reader);
        this.losses = new JsonLosses(mapper, isForKeys);
    }

    private ObjectMapper sortingIn(ObjectMapper plain) {
        if (sorting == Sorting.ALL) {
            return JsonCanonicalKeys.writtenBy(plain, type);
        }
        return sortsSets ? JsonSets.sortedIn(plain) : plain;
    }

    /**
     * Unknown fields are ignored, and a missing field is null. A record is bad if a primitive field is missing, a field
     * is repeated, a number is quoted, would be rounded or is too large for its type, text follows the value, or the type's constructor throws.
     * So is an input that has a missing field under another spelling, or inside an envelope.
     * A {@code Set} is written in the order of its elements' JSON, unless its declared type has an order of its own.
     */
    public static <T> JsonCodec<T> of(Class<T> type) {
        return of(type, STRICT);
    }

    public static <T> JsonCodec<T> of(Class<T> type, ObjectMapper mapper) {
        JsonTimes.requireJarFor(type, mapper);
        return new JsonCodec<>(type, mapper, Sorting.DECLARED_SETS, false);
    }

    /** Reads the records of any of a registry's JSON Schemas, and for an output registers one that is worked out from the type. */
    public SchemaRegistryCodec<T> in(SchemaRegistry registry) {
        return new SchemaRegistryCodec<>(
                this, new JsonInRegistry<>(this, () -> JsonSchemas.of(type, mapper)), registry);
    }

    /** As {@link #in(SchemaRegistry)}, with the schema to register. Values are not checked against it. */
    public SchemaRegistryCodec<T> in(SchemaRegistry registry, String jsonSchema) {
        return new SchemaRegistryCodec<>(this, new JsonInRegistry<>(this, () -> jsonSchema), registry);
    }

    // Keeps stored keys with a set in them reachable. Off by default, since equal keys can then have different bytes.
    // Turn it on when an upgrade is refused with its name, or the keys of an output must keep their bytes. No gain
    // was measured. See journal/bugs/bug-A17-five-silent-mistakes.md.
    /** Writes sets and trees as they iterate, as release 0.1 did, even in a new job. Equal ones can then be different keys. */
    public JsonCodec<T> withUnsortedSets() {
        return new JsonCodec<>(type, mapper, Sorting.NONE, isForKeys);
    }

    /** A key's maps are all sorted, and its times have no regions. */
    @Override
    public synchronized Codec<T> forKeys() {
        if (forKeys == null) {
            forKeys = isForKeys ? this : new JsonCodec<>(type, mapper, sorting, true);
        }
        return forKeys;
    }

    /** It also sorts a key's trees and all its sets and maps, whatever they are declared as. */
    @Override
    public Codec<T> canonical() {
        if (!isForKeys || sorting != Sorting.DECLARED_SETS) {
            return this;
        }
        JsonCodec<T> made = canonical;
        return made == null ? makeCanonical() : made;
    }

    private synchronized Codec<T> makeCanonical() {
        if (canonical == null) {
            canonical = new JsonCodec<>(type, mapper, Sorting.ALL, true);
        }
        return canonical;
    }

    @Override
    public boolean hasSeveralSpellings() {
        return true;
    }

    /** The settings of {@link #of(Class)}, to add to: a naming strategy, say. */
    public static JsonMapper.Builder mapper() {
        return JsonMapper.builder()
                .addModule(new JsonTimes())
                .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
                .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
                .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS);
    }

    /** Fields may come and go, so {@link #describeFields} names them instead. */
    @Override
    public String format() {
        return "json";
    }

    /** Refuses a type whose properties have no fixed order, before a job that has it as a key starts. */
    @Override
    public String keyFormat() {
        JsonFields.requireFixedOrder(type, mapper);
        // A time that is copied from an input is another key if the input is read in UTC.
        boolean keepsOffsets = !mapper.isEnabled(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
                && JsonFields.hasOffset(type, mapper);
        return format() + (sortsSets ? "/sorted-sets" : "") + (keepsOffsets ? "/offsets" : "");
    }

    @Override
    public Map<String, String> keyPrints() {
        return JsonKeyPrints.of(type, mapper);
    }

    @Override
    public String describeFields() {
        return JsonFields.describe(type, mapper);
    }

    @Override
    public String describeValues() {
        return JsonFields.describeValues(type, mapper);
    }

    /**
     * Refuses a value that would not be read back as it is: one with a field that Jackson cannot see or set, say, or of a subclass
     * that the JSON does not name. A field may be left out if it is {@code transient} or has {@code @JsonIgnore}.
     */
    @Override
    public byte[] encode(T value) {
        byte[] bytes = write(writer, value);
        T read;
        try {
            read = decode(bytes, 0, bytes.length);
        } catch (BadRecordException | IllegalStateException e) {
            requireReadableTokens(bytes);
            throw unfit("it could not be read back: " + e.getMessage(), e);
        }
        Optional<String> loss = losses.between(value, read);
        if (loss.isPresent()) {
            throw unfit(
                    "once it is read back, the value" + loss.get() + ". Let Jackson write and read that, with"
                            + " @JsonTypeInfo for a subclass. If a field need not be kept, make it transient",
                    null);
        }
        return bytes;
    }

    /** The type need not be readable. If it has no properties itself, as a sealed interface of records, the value's own are written. */
    @Override
    public byte[] encodeOutput(T value) {
        byte[] flat = flatWriter == null ? null : flatWriter.write(value);
        if (flat != null) {
            return flat;
        }
        byte[] bytes = write(outputWriter, value);
        if (value.getClass() != type && isWrittenAsDeclared()) {
            byte[] own = write(outputWriter.forType(value.getClass()), value);
            if (Arrays.equals(bytes, NO_PROPERTIES)) {
                bytes = own;
            } else if (!treeOf(bytes).equals(treeOf(own))) {
                // To write them would move a key that has been published to another partition.
                throw unfit(
                        "it would lack properties of its class "
                                + value.getClass().getName() + ". Add @JsonTypeInfo, or use JsonCodec.of(Object.class)",
                        null);
            }
        }
        if (!(isFlatRecord && JsonFlatRecords.isShortAndPlain(bytes))) {
            requireReadableTokens(bytes);
        }
        return bytes;
    }

    private byte[] write(ObjectWriter with, T value) {
        byte[] bytes;
        try {
            bytes = with.writeValueAsBytes(value);
        } catch (IOException e) {
            if (e instanceof StreamConstraintsException || e.getCause() instanceof StreamConstraintsException) {
                throw bad("it is nested too deeply");
            }
            throw unfit(reasonFor(e), e);
        }
        if (Arrays.equals(bytes, NULL)) {
            throw unfit("it is null", null);
        }
        return bytes;
    }

    /** Whether Jackson takes the properties of the declared type, whatever the value's class is. */
    private boolean isWrittenAsDeclared() {
        SerializerProvider provider = mapper.getSerializerProviderInstance();
        try {
            return type != Object.class
                    && provider.findTypeSerializer(mapper.constructType(type)) == null
                    && JsonMembers.writesProperties(provider.findValueSerializer(type));
        } catch (IOException e) {
            throw unfit(reasonFor(e), e);
        }
    }

    private JsonNode treeOf(byte[] bytes) {
        requireReadableTokens(bytes);
        try {
            return reader.readTree(bytes);
        } catch (IOException e) {
            throw unfit(reasonFor(e), e);
        }
    }

    /** Jackson writes what it does not read: very long numbers and names, and names with half a surrogate pair. */
    private void requireReadableTokens(byte[] bytes) {
        try {
            readTokens(bytes);
        } catch (IOException e) {
            throw bad("it could not be read again: " + reasonFor(e));
        }
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        return decode(bytes, offset, length, false);
    }

    /** Refuses a quoted {@code "NaN"} or {@code "Infinity"} for a number, unless the mapper has {@code ALLOW_NON_NUMERIC_NUMBERS}. */
    @Override
    public T decodeInput(byte[] bytes, int offset, int length) {
        return decode(bytes, offset, length, true);
    }

    @Override
    public Optional<String> unreadFieldIn(byte[] bytes, int offset, int length) {
        return unreadFields.firstIn(bytes, offset, length);
    }

    private T decode(byte[] bytes, int offset, int length, boolean isInput) {
        T value;
        try (FittingNumbers parser = isInput
                ? new JsonNames(reader.createParser(bytes, offset, length))
                : new FittingNumbers(reader.createParser(bytes, offset, length))) {
            value = (isInput ? inputReader : reader).readValue(parser);
            if (isInput && parser.sawNotFinite() && JsonInputs.onlyFinite(mapper) && holdsNotFinite(value)) {
                throw bad("a number is NaN or infinite");
            }
        } catch (JsonObjects.DoubtException e) {
            throw RegistryFraming.inDoubt(
                    bytes[offset], "The job needs an upgrade to read this JSON, since " + e.getOriginalMessage());
        } catch (InvalidDefinitionException e) {
            if (e.getOriginalMessage().startsWith(SET_AGAIN)) {
                throw bad("a field is repeated");
            }
            // The fault is the job's, and would send every record to the dead letters.
            throw new IllegalStateException("Jackson cannot build a " + type.getName() + ": " + reasonFor(e), e);
        } catch (JacksonException e) {
            throw bad(e.getOriginalMessage() + RegistryFraming.hintFor(bytes, offset, length));
        } catch (IOException e) {
            throw bad(e + RegistryFraming.hintFor(bytes, offset, length));
        }
        if (value == null) {
            throw bad("it is null");
        }
        return value;
    }

    /** The text that was seen may have been meant as text. */
    private boolean holdsNotFinite(T value) {
        try (TokenBuffer tokens = new TokenBuffer(mapper, false)) {
            mapper.writeValue(tokens, value);
            JsonParser parser = tokens.asParser();
            while (parser.nextToken() != null) {
                if (parser.isNaN()) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            // A type that is only read need not be writable.
            return false;
        }
    }

    /**
     * Jackson keeps the names that it has read in a table, and by default refuses a record when too many of them hash alike. That
     * depends on other records and on a random seed. The table's size is bounded without that.
     */
    private static JsonFactory withAnyNames(ObjectMapper mapper) {
        JsonFactory factory = mapper.getFactory()
                .rebuild()
                .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                .build();
        return factory.setCodec(mapper);
    }

    /** It builds no value, since a type that is only published need not be readable. */
    private void readTokens(byte[] bytes) throws IOException {
        try (JsonParser parser = reader.createParser(bytes)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.VALUE_STRING) {
                    parser.streamReadConstraints().validateStringLength(parser.getTextLength());
                }
            }
        }
    }

    private static String reasonFor(IOException e) {
        return e instanceof JacksonException known ? known.getOriginalMessage() : e.toString();
    }

    /** The fault is the job's, so the event must not go to the dead letters. */
    private IllegalArgumentException unfit(String why, @Nullable Exception cause) {
        return new IllegalArgumentException("cannot write a " + type.getName() + " as JSON: " + why, cause);
    }

    private BadRecordException bad(String why) {
        return new BadRecordException("not a valid " + type.getSimpleName() + " in JSON: " + why);
    }
}
