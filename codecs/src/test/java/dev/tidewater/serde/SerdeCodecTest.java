package dev.tidewater.serde;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.UnknownSchemaException;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class SerdeCodecTest {
    private final Codec<Long> longs = SerdeCodec.of(Serdes.Long(), "counts");

    @Test
    void garbageIsABadRecordWhateverTheJobsPackageIsCalled() {
        IOException garbage = new EOFException();
        garbage.setStackTrace(
                new StackTraceElement[] {new StackTraceElement("com.acme.http.grpc.Order", "parse", null, 1)});

        assertThatThrownBy(() -> failing(new SerializationException(garbage)).decode(new byte[1], 0, 1))
                .isExactlyInstanceOf(BadRecordException.class);
    }

    @Test
    void itReadsAndWritesTheSerdesBytes() {
        assertThat(longs.encode(258L)).isEqualTo(Codecs.KAFKA_LONG.encode(258L));
        assertThat(longs.decode(new byte[] {9, 0, 0, 0, 0, 0, 0, 1, 2, 9}, 1, 8))
                .isEqualTo(258);
    }

    @Test
    void itSharesNoArrayWithAValue() {
        byte[] value = {1};
        Codec<byte[]> arrays = SerdeCodec.of(Serdes.ByteArray(), "raw");

        assertThat(arrays.encode(value)).isEqualTo(value).isNotSameAs(value);
        assertThat(arrays.decode(value, 0, 1)).isEqualTo(value).isNotSameAs(value);
    }

    @Test
    void whatTheSerdeRefusesIsABadRecord() {
        assertThatThrownBy(() -> longs.decode(new byte[3], 0, 3)).isExactlyInstanceOf(BadRecordException.class);
        assertThatThrownBy(() ->
                        failing(new SerializationException(new EOFException())).decode(new byte[1], 0, 1))
                .isExactlyInstanceOf(BadRecordException.class);
    }

    @Test
    void aRecordWaitsWhileTheSerdesRegistryIsDown() {
        Codec<Long> cutOff = failing(new SerializationException("no schema", new ConnectException("refused")));

        assertThatThrownBy(() -> cutOff.decode(new byte[1], 0, 1))
                .isInstanceOfSatisfying(
                        UnknownSchemaException.class,
                        e -> assertThat(e.isPending()).isTrue());
        assertThatThrownBy(() -> cutOff.encode(1L)).isInstanceOf(UnknownSchemaException.class);
    }

    @Test
    void aRecordWaitsIfItsRegistryClosesTheConnection() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", HttpExchange::close);
        server.start();
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://localhost:" + server.getAddress().getPort()))
                .build();
        Codec<String> asking = SerdeCodec.of(
                Serdes.serdeFrom(Serdes.String().serializer(), (topic, bytes) -> {
                    try {
                        return HttpClient.newHttpClient()
                                .send(request, HttpResponse.BodyHandlers.ofString())
                                .body();
                    } catch (IOException | InterruptedException e) {
                        throw new SerializationException(e);
                    }
                }),
                "names");

        try {
            assertThatThrownBy(() -> asking.decode(new byte[1], 0, 1)).isInstanceOf(UnknownSchemaException.class);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void anyOtherFailureIsTheJobs() {
        RuntimeException bug = new IllegalStateException("not configured");

        assertThatThrownBy(() -> failing(bug).decode(new byte[1], 0, 1)).isSameAs(bug);
    }

    private static Codec<Long> failing(RuntimeException failure) {
        return SerdeCodec.of(
                Serdes.<Long>serdeFrom(
                        (topic, value) -> {
                            throw failure;
                        },
                        (topic, bytes) -> {
                            throw failure;
                        }),
                "counts");
    }
}
