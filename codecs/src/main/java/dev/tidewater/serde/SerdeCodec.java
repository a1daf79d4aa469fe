package dev.tidewater.serde;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.net.http.HttpTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;

/**
 * Any Kafka {@link Serde} as a codec. Needs {@code kafka-clients}. It is called by one thread at a time, and is given no headers.
 *
 * <p>Its {@link SerializationException} for some bytes makes a bad record, unless a network or a registry caused it, in which case
 * the record waits. A serde that does use a network holds up its whole worker meanwhile.
 */
public final class SerdeCodec<T> implements Codec<T> {
    private static final List<Class<? extends Exception>> OUTAGES = List.of(
            SocketException.class,
            SocketTimeoutException.class,
            UnknownHostException.class,
            HttpTimeoutException.class,
            SSLException.class,
            InterruptedIOException.class,
            ClosedChannelException.class,
            TimeoutException.class,
            InterruptedException.class,
            RetriableException.class,
            AuthenticationException.class,
            AuthorizationException.class);

    /** Parsers throw an {@link IOException} for bad bytes too, so it counts only from these libraries, which may be shaded. */
    private static final List<String> NETWORK_PACKAGES = List.of(
            ".java.net.",
            ".javax.net.",
            ".sun.net.",
            ".sun.nio.ch.",
            ".jdk.internal.net.http.",
            ".org.apache.http.",
            ".org.apache.hc.",
            ".org.apache.commons.httpclient.",
            ".okhttp3.",
            ".com.squareup.okhttp.",
            ".org.eclipse.jetty.",
            ".io.netty.channel.",
            ".io.netty.handler.",
            ".reactor.netty.",
            ".io.vertx.core.http.",
            ".io.vertx.core.net.",
            ".io.grpc.internal.",
            ".io.grpc.stub.",
            ".com.google.api.client.http.",
            ".com.azure.core.http.",
            ".com.microsoft.kiota.http.",
            ".software.amazon.awssdk.http.",
            ".org.springframework.http.client.");

    /** What the clients of Confluent's and Apicurio's registries throw for an HTTP error. */
    private static final String REGISTRY_ERROR = "RestClientException";

    private static final Set<String> ONE_SPELLING = Stream.of(
                    "Boolean",
                    "ByteArray",
                    "ByteBuffer",
                    "Bytes",
                    "Double",
                    "Float",
                    "Integer",
                    "Long",
                    "Short",
                    "String")
            .map("org.apache.kafka.common.serialization.%sDeserializer"::formatted)
            .collect(Collectors.toUnmodifiableSet());

    private static final int MAX_CAUSES = 16;

    private final Serializer<T> serializer;
    private final Deserializer<T> deserializer;
    private final String topic;
    private final String format;
    private final Map<String, T> examples;
    private final boolean isForKeys;
    private final UnstableOrders orders = new UnstableOrders(this::encodeTrial);

    /** Made when it is first asked for, and then kept, since declarations are compared by their codecs. */
    private @Nullable SerdeCodec<T> forKeys;

    private SerdeCodec(
            Serializer<T> serializer,
            Deserializer<T> deserializer,
            String topic,
            String format,
            Map<String, T> examples,
            boolean isForKeys) {
        this.isForKeys = isForKeys;
        this.serializer = serializer;
        this.deserializer = deserializer;
        this.topic = topic;
        this.format = format;
        this.examples = examples;
    }

    /**
     * @param serde already configured
     * @param topic is what it is told, also for state
     */
    public static <T> SerdeCodec<T> of(Serde<T> serde, String topic) {
        return new SerdeCodec<>(serde.serializer(), serde.deserializer(), topic, "", Map.of(), false);
    }

    /** See {@link Codec#format}. */
    public SerdeCodec<T> withFormat(String name) {
        return new SerdeCodec<>(serializer, deserializer, topic, name, examples, isForKeys);
    }

    /** See {@link Codec#examples}. */
    public SerdeCodec<T> withExamples(Map<String, T> values) {
        return new SerdeCodec<>(serializer, deserializer, topic, format, Map.copyOf(values), isForKeys);
    }

    @Override
    public synchronized Codec<T> forKeys() {
        if (forKeys == null) {
            forKeys = isForKeys ? this : new SerdeCodec<>(serializer, deserializer, topic, format, examples, true);
        }
        return forKeys;
    }

    /** A key waits if another JVM would give it other bytes, under which its state would not be found. */
    @Override
    public byte[] encode(T value) {
        byte[] bytes = encodeOutput(value);
        Optional<String> unstable = isForKeys ? orders.objectionTo(value) : Optional.empty();
        if (unstable.isPresent()) {
            // No verdict on a schema picks a record by this header.
            throw new UnknownSchemaException(
                    new byte[] {(byte) ~bytes[0]},
                    unstable.get()
                            + ", so its state could be lost in a move. Upgrade to a key that holds a TreeMap or a TreeSet"
                            + ", or to a serializer that sorts");
        }
        return bytes;
    }

    @Override
    public byte[] encodeOutput(T value) {
        byte[] bytes;
        try {
            synchronized (serializer) {
                bytes = serializer.serialize(topic, value);
            }
        } catch (RuntimeException e) {
            throw outageIn(e).orElse(e);
        }
        if (bytes == null) {
            throw new IllegalArgumentException(serializer.getClass().getName() + " wrote null for a value");
        }
        // It may return the value's own array, or a buffer that it uses again.
        return bytes.clone();
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        T value;
        try {
            synchronized (deserializer) {
                value = deserializer.deserialize(topic, Arrays.copyOfRange(bytes, offset, offset + length));
            }
        } catch (RuntimeException e) {
            throw outageIn(e)
                    .orElseGet(() -> e instanceof SerializationException ? bad("refused it: " + e.getMessage()) : e);
        }
        if (value == null) {
            throw bad("read it as null");
        }
        return value;
    }

    /** Nothing is known of other serdes, and those of a schema registry put an id into each key. */
    @Override
    public boolean hasSeveralSpellings() {
        return !ONE_SPELLING.contains(deserializer.getClass().getName());
    }

    @Override
    public String format() {
        return format;
    }

    @Override
    public Map<String, T> examples() {
        return examples;
    }

    @SuppressWarnings("unchecked") // It was made from a key.
    private byte[] encodeTrial(Object key) {
        return encodeOutput((T) key);
    }

    private RuntimeException bad(String what) {
        return new BadRecordException(deserializer.getClass().getSimpleName() + " " + what);
    }

    /** Only the frames within the serde count, since a server's thread may be the caller. */
    private static boolean isOfANetwork(Throwable cause) {
        Stream<String> throwers = Stream.of(cause.getStackTrace())
                .map(StackTraceElement::getClassName)
                .takeWhile(name -> !name.equals(SerdeCodec.class.getName()));
        return cause instanceof IOException
                && Stream.concat(Stream.of(cause.getClass().getName()), throwers)
                        .anyMatch(name -> NETWORK_PACKAGES.stream().anyMatch(("." + name)::contains));
    }

    private static Optional<RuntimeException> outageIn(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSES)
                .filter(cause -> OUTAGES.stream().anyMatch(type -> type.isInstance(cause))
                        || cause.getClass().getSimpleName().equals(REGISTRY_ERROR)
                        || isOfANetwork(cause))
                .findFirst()
                .map(cause -> UnknownSchemaException.pending("the serde failed with " + cause));
    }
}
