package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.io.IOException;

/** A Java record, or any other type that Jackson can bind, as JSON. Needs {@code jackson-databind}. */
public final class JsonCodec<T> implements Codec<T> {
    private static final ObjectMapper STRICT = mapper().build();

    private final Class<T> type;
    private final ObjectReader reader;
    private final ObjectWriter writer;
    private final ObjectMapper mapper;
    private final boolean sortsSets;

    private JsonCodec(Class<T> type, ObjectMapper mapper, boolean sortsSets) {
        this.type = type;
        this.mapper = mapper;
        this.reader = mapper.readerFor(type).with(withAnyNames(mapper));
        this.sortsSets = sortsSets;
        this.writer = (sortsSets ? JsonSets.sortedIn(mapper) : mapper).writerFor(type);
    }

    /**
     * Unknown fields are ignored, and a missing field is null. A record is bad if a primitive field is missing, a field
     * is repeated, a number is quoted, would be rounded or is too large for its type, text follows the value, or the type's constructor throws.
     * A {@code Set} is written in the order of its elements' JSON, unless its declared type has an order of its own.
     */
    public static <T> JsonCodec<T> of(Class<T> type) {
        return of(type, STRICT);
    }

    public static <T> JsonCodec<T> of(Class<T> type, ObjectMapper mapper) {
        return new JsonCodec<>(type, mapper, JsonFields.hasUnorderedSet(type, mapper));
    }

    // Keeps stored keys with a set in them reachable. Off by default, since equal keys can then have different bytes.
    // Turn it on when an upgrade is refused with its name, or the keys of an output must keep their bytes. No gain
    // was measured. See journal/bug-A17-five-silent-mistakes.md.
    /** Writes sets as they iterate, as release 0.1 did, for keys that it has stored. Equal sets can then be different keys. */
    public JsonCodec<T> withUnsortedSets() {
        return new JsonCodec<>(type, mapper, false);
    }

    /** The settings of {@link #of(Class)}, to add to: a module for {@code java.time}, say. */
    public static JsonMapper.Builder mapper() {
        return JsonMapper.builder()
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

    @Override
    public String keyFormat() {
        return sortsSets ? format() + "/sorted-sets" : format();
    }

    @Override
    public String describeFields() {
        return JsonFields.describe(type, mapper);
    }

    @Override
    public byte[] encode(T value) {
        byte[] bytes;
        try {
            bytes = writer.writeValueAsBytes(value);
        } catch (IOException e) {
            if (e instanceof StreamConstraintsException || e.getCause() instanceof StreamConstraintsException) {
                throw bad("it is nested too deeply");
            }
            throw new IllegalArgumentException("cannot write a " + type.getName() + " as JSON", e);
        }
        // Jackson writes what it does not read: very long numbers and names, and names with half a surrogate pair.
        try {
            readTokens(bytes);
        } catch (IOException e) {
            throw bad("it could not be read again: "
                    + (e instanceof JacksonException known ? known.getOriginalMessage() : e));
        }
        return bytes;
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        return decode(bytes, offset, length, false);
    }

    /** Refuses a quoted {@code "NaN"} or {@code "Infinity"} for a number, unless the mapper has {@code ALLOW_NON_NUMERIC_NUMBERS}. */
    @Override
    public T decodeInput(byte[] bytes, int offset, int length) {
        return decode(
                bytes, offset, length, !mapper.isEnabled(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature()));
    }

    private T decode(byte[] bytes, int offset, int length, boolean onlyFinite) {
        T value;
        try (FittingNumbers parser = new FittingNumbers(reader.createParser(bytes, offset, length))) {
            value = reader.readValue(parser);
            if (onlyFinite && parser.sawNotFinite() && holdsNotFinite(value)) {
                throw bad("a number is NaN or infinite");
            }
        } catch (InvalidDefinitionException e) {
            // The fault is the job's, and would send every record to the dead letters.
            throw new IllegalStateException("Jackson cannot build a " + type.getName(), e);
        } catch (JacksonException e) {
            throw bad(e.getOriginalMessage());
        } catch (IOException e) {
            throw bad(e.toString());
        }
        if (value == null) {
            throw bad("it is null");
        }
        return value;
    }

    /** The text that was seen may have been meant as text. */
    private boolean holdsNotFinite(T value) {
        try (TokenBuffer tokens = new TokenBuffer(mapper, false)) {
            writer.writeValue(tokens, value);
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

    private BadRecordException bad(String why) {
        return new BadRecordException("not a valid " + type.getSimpleName() + " in JSON: " + why);
    }
}
