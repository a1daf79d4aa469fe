package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.deser.BuilderBasedDeserializer;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the fields of an input that its type neither declares nor ignores by an annotation. One that is null is as good as absent. */
final class JsonUnreadFields {
    /** What one reading has found. */
    private record Found(List<String> names) {}

    /** Jackson tells only a subclass what a builder builds. */
    private static final class Built extends BuilderBasedDeserializer {
        private static final long serialVersionUID = 1;

        Built(BuilderBasedDeserializer builder) {
            super(builder);
        }

        Class<?> type() {
            return _targetType.getRawClass();
        }
    }

    private final ObjectMapper mapper;
    private final ObjectReader reader;

    /** A class may write properties that it works out from others, and senders that share the class do so too. */
    private final Map<Class<?>, Set<String>> written = new ConcurrentHashMap<>();

    JsonUnreadFields(ObjectMapper mapper, ObjectReader plain) {
        this.mapper = mapper;
        this.reader = plain.withHandler(new DeserializationProblemHandler() {
            @Override
            public boolean handleUnknownProperty(
                    DeserializationContext context,
                    JsonParser parser,
                    JsonDeserializer<?> deserializer,
                    Object owner,
                    String name)
                    throws IOException {
                // Kafka Connect's envelope describes its payload there.
                Class<?> type = typeOf(owner, deserializer);
                boolean isOfEnvelope =
                        name.equals("schema") && parser.isExpectedStartObjectToken() && writes(type, "payload");
                if (parser.currentToken() != JsonToken.VALUE_NULL && !isOfEnvelope && !writes(type, name)) {
                    ((Found) context.getAttribute(Found.class)).names().add(name);
                }
                parser.skipChildren();
                return true;
            }
        });
    }

    /** @param bytes those of a sound value */
    Optional<String> firstIn(byte[] bytes, int offset, int length) {
        Found found = new Found(new ArrayList<>(0));
        try {
            reader.withAttribute(Found.class, found).readValue(bytes, offset, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return found.names().stream().findFirst();
    }

    private static Class<?> typeOf(Object owner, JsonDeserializer<?> deserializer) {
        if (deserializer instanceof BuilderBasedDeserializer builder) {
            return new Built(builder).type();
        }
        return owner instanceof Class<?> type ? type : owner.getClass();
    }

    private boolean writes(Class<?> owner, String name) {
        return written.computeIfAbsent(
                        owner,
                        type -> JsonFields.membersOf(mapper.constructType(type), mapper)
                                .keySet())
                .contains(Shape.escape(name));
    }
}
