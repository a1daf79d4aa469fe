package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Int64Value;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpSchemaRegistryTest {
    private static final byte[] RECORD = {0, 0, 0, 0, 7, '5'};
    private static final String HANG_UP = "hang up";
    private static final String JSON_SCHEMA = "200 {'schemaType':'JSON','schema':'{}'}";

    /** A status and a body, by path. */
    private final Map<String, String> answers = new ConcurrentHashMap<>();

    private final List<String> requests = new CopyOnWriteArrayList<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final String url = "http://localhost:" + server.getAddress().getPort();
    private final SchemaRegistryCodec<Long> codec = JsonCodec.of(Long.class).in(SchemaRegistry.at(url));
    private volatile CompletableFuture<Void> mayAnswer = CompletableFuture.completedFuture(null);
    private volatile String authorization = "";

    HttpSchemaRegistryTest() throws IOException {
        server.createContext("/", this::answer);
        server.start();
    }

    @AfterEach
    void stop() {
        mayAnswer.complete(null);
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {401, 429, 503})
    void aKeyGetsNoNewIdWhileItsVersionsCannotBeListed(int status) {
        answers.put("/subjects/k", "404 {'error_code':40403}");
        answers.put("/subjects/k/versions/latest", status + " {}");
        answers.put("/subjects/k/versions", "200 {'id':9}");
        RegistryFormat<Long> format = new JsonInRegistry<>(JsonCodec.of(Long.class), () -> "{}");

        assertThatThrownBy(() -> OutputIds.KEPT.prefixOf(List.of(), format, "k", SchemaRegistry.at(url)))
                .hasMessageContaining("answered " + status);
    }

    @Test
    void aRecordedKeyKeepsItsIdHoweverOftenTheListingIsRefused() throws IOException {
        answers.put("/subjects/k", "404 {'error_code':40403}");
        answers.put("/subjects/k/versions/latest", "403 {}");
        answers.put("/subjects/k/versions", "200 {'id':9}");
        answers.put("/schemas/ids/7", JSON_SCHEMA);
        answers.put("/schemas/ids/7/subjects", "403 {}");
        RegistryFormat<Long> format = new JsonInRegistry<>(JsonCodec.of(Long.class), () -> "{\"title\":\"New\"}");

        assertThat(OutputIds.KEPT.prefixOf(List.of(7), format, "k", SchemaRegistry.at(url)))
                .isEqualTo(RegistryFraming.headerOf(7));
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 403, 404, 405})
    void protobufDoesWithoutAnImportThatAGatewayRefuses(int status) throws IOException {
        answers.put(
                "/schemas/ids/7",
                "200 {'schemaType':'PROTOBUF','schema':'','references':[{'subject':'m','version':1}]}");
        answers.put("/subjects/m/versions/1", status + " <html>");

        assertThat(SchemaRegistry.at(url).schemaOf(7, List.of())).isPresent();
    }

    @Test
    void aRegistryThatHangsBlocksNoCallerAndIsAskedOnce() {
        mayAnswer = new CompletableFuture<>();
        answers.put("/schemas/ids/7", JSON_SCHEMA);
        for (int i = 0; i < 1000; i++) {
            assertThatThrownBy(() -> read(codec))
                    .isInstanceOfSatisfying(
                            UnknownSchemaException.class,
                            e -> assertThat(e.isPending()).isTrue());
        }

        mayAnswer.complete(null);

        assertThat(patiently().until(() -> read(codec), value -> true)).isEqualTo(5);
        assertThat(requests).containsExactly("GET /schemas/ids/7 ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            404 {'error_code':40403,'message':'Schema not found'} | false | has no such id
            404 <html>                                            | true  | 404, but not as a schema registry does
            200 <html>                                            | true  | 200, but not as a schema registry does
            200 {}                                                | true  | has no schema
            401 {}                                                | true  | check the job's credentials
            503 {'error_code':50003,'message':'no leader'}        | true  | 503, no leader
            """)
    void onlyTheRegistrysOwnWordSaysThatAnIdIsAbsent(String answer, boolean isPending, String cause) {
        answers.put("/schemas/ids/7", answer);

        patiently()
                .untilAsserted(() -> assertThatThrownBy(() -> read(codec))
                        .hasMessageContaining(cause)
                        .isInstanceOfSatisfying(
                                UnknownSchemaException.class,
                                e -> assertThat(e.isPending()).isEqualTo(isPending)));
    }

    @Test
    void anIdThatWasAbsentIsAskedForAgain() {
        answers.put("/schemas/ids/7", "404 {'error_code':40403}");
        patiently().untilAsserted(() -> assertThatThrownBy(() -> read(codec)).hasMessageContaining("no such id"));

        answers.put("/schemas/ids/7", JSON_SCHEMA);

        assertThat(patiently().until(() -> read(codec), value -> true)).isEqualTo(5);
    }

    @Test
    void theNextServerIsTriedWithTheSameCredentials() throws IOException {
        answers.put("/second/schemas/ids/7", JSON_SCHEMA);

        assertThat(SchemaRegistry.at(url + "/first, " + url + "/second/\r\n")
                        .withBasicAuth("me", "secret\n")
                        .schemaOf(7, List.of()))
                .isPresent();
        assertThat(authorization).isEqualTo("Basic bWU6c2VjcmV0");
    }

    @Test
    void avroSchemasMayReferToOthers() {
        answers.put("/schemas/ids/7", """
                200 {'schema':'{\\'type\\':\\'record\\',\\'name\\':\\'Site\\',\\'fields\\':[{\\'name\\':\\'place\\',\\'type\\':\\'Place\\'}]}',
                     'references':[{'name':'Place','subject':'a/place','version':2}]}""");
        answers.put("/subjects/a%2Fplace/versions/2", """
                200 {'schema':'{\\'type\\':\\'record\\',\\'name\\':\\'Place\\',\\'fields\\':[{\\'name\\':\\'floor\\',\\'type\\':\\'int\\'}]}'}""");
        SchemaRegistryCodec<GenericRecord> sites = AvroCodec.of(SchemaBuilder.record("Site")
                        .fields()
                        .name("place")
                        .type(SchemaBuilder.record("Place")
                                .fields()
                                .requiredInt("floor")
                                .endRecord())
                        .noDefault()
                        .endRecord())
                .in(SchemaRegistry.at(url));

        assertThat(patiently().until(() -> read(sites), value -> true)).hasToString("{\"place\": {\"floor\": -27}}");
    }

    @Test
    void aSoftDeletedReferenceIsFollowedAndTheFirstOfTwoVersionsCounts() {
        answers.put("/schemas/ids/7", """
                200 {'schema':'{\\'type\\':\\'record\\',\\'name\\':\\'Site\\',\\'fields\\':[{\\'name\\':\\'code\\',\\'type\\':\\'Code\\'}]}',
                     'references':[{'name':'Code','subject':'code','version':1},{'name':'Code','subject':'code','version':2}]}""");
        for (int version : List.of(1, 2)) {
            answers.put(
                    "/subjects/code/versions/" + version + "?deleted=true",
                    "200 {'schema':'{\\'type\\':\\'fixed\\',\\'name\\':\\'Code\\',\\'size\\':" + version + "}'}");
        }
        SchemaRegistryCodec<GenericRecord> sites =
                AvroCodec.of(SchemaBuilder.record("Site").fields().endRecord()).in(SchemaRegistry.at(url));

        assertThat(patiently().until(() -> read(sites), value -> true)).hasToString("{}");
    }

    @Test
    void aSubjectsVersionsAreListedNewestFirst() throws IOException {
        answers.put("/subjects/k/versions/latest", "200 {'id':9,'version':3}");
        answers.put("/subjects/k/versions/2", "404 {'error_code':40402}");
        answers.put("/subjects/k/versions/1", "200 {'id':4,'version':1}");

        assertThat(SchemaRegistry.at(url).idsOf("k")).contains(List.of(9, 4));
    }

    @ParameterizedTest
    @ValueSource(strings = {"403 {}", HANG_UP})
    void whereVersionsAreForbiddenAKeyIsRegisteredWithoutTheRestOfItsFile(String refusal) {
        answers.put("/subjects/k-key", "404 {'error_code':40403}");
        answers.put("/subjects/k-key/versions/latest", refusal);
        answers.put("/subjects/k-key/versions", "200 {'id':9}");
        Codec<Int64Value> keys = ProtobufCodec.of(Int64Value.parser())
                .in(SchemaRegistry.at(url))
                .forOutput("k", true)
                .keepingPublishedKeys(true);
        SchemaText alone = ProtoFiles.onlyFor(Int64Value.getDescriptor());

        assertThat(patiently().until(() -> keys.encodeOutput(Int64Value.of(1)), bytes -> true))
                .asHexString()
                .isEqualTo("0000000009000801");
        assertThat(requests).last().asString().contains(alone.text());
        assertThat(new ProtoMessages(alone).byIndexes(true).values()).containsExactly("Int64Value");
    }

    @Test
    void aSchemaIsRegisteredOnlyIfItsSubjectLacksIt() throws IOException {
        answers.put("/subjects/money.proto", "200 {'id':3,'version':2}");
        answers.put("/subjects/bills-value", "404 {'error_code':40401}");
        answers.put("/subjects/bills-value/versions", "200 {'id':9}");
        SchemaText money = new SchemaText("PROTOBUF", "money.proto", "m", List.of());

        int id = SchemaRegistry.at(url).idOf("bills-value", new SchemaText("PROTOBUF", "", "b", List.of(money)));

        String bill =
                "{'schema':'b','schemaType':'PROTOBUF','references':[{'name':'money.proto','subject':'money.proto','version':2}]}";
        assertThat(id).isEqualTo(9);
        assertThat(requests)
                .containsExactly(
                        "POST /subjects/money.proto {'schema':'m','schemaType':'PROTOBUF'}",
                        "POST /subjects/bills-value " + bill,
                        "POST /subjects/bills-value/versions " + bill);
    }

    @Test
    void anOutputWhoseSchemaIsRefusedWaitsWithTheRegistrysReason() {
        answers.put("/subjects/bills", "404 {'error_code':40403}");
        answers.put("/subjects/bills/versions", "409 {'error_code':409,'message':'Incompatible schema'}");

        patiently()
                .untilAsserted(() -> assertThatThrownBy(codec.withSubject("bills")::requireOutputSchema)
                        .isInstanceOf(UnknownSchemaException.class)
                        .hasMessageContaining("409, Incompatible schema"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "localhost:8081",
                "http://me:secret@localhost",
                "http://me:secret @localhost",
                "file:///secret"
            })
    void aBadUrlIsRefusedWithoutBeingQuoted(String bad) {
        assertThatThrownBy(() -> SchemaRegistry.at(bad))
                .hasMessageContaining("must look like")
                .hasMessageNotContaining("secret");
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getRawPath();
        String sent = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        requests.add(exchange.getRequestMethod() + " " + path + " " + sent.replace('"', '\''));
        authorization = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
        mayAnswer.join();
        String answer = answers.getOrDefault(exchange.getRequestURI().toString(), answers.getOrDefault(path, "500 {}"));
        if (answer.equals(HANG_UP)) {
            exchange.close();
            return;
        }
        byte[] body = answer.substring(4).replace('\'', '"').getBytes(UTF_8);
        exchange.sendResponseHeaders(Integer.parseInt(answer.substring(0, 3)), body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    private static ConditionFactory patiently() {
        return await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(10))
                .ignoreException(UnknownSchemaException.class);
    }

    private static <T> T read(SchemaRegistryCodec<T> codec) {
        return codec.decodeInput(RECORD, 0, RECORD.length);
    }
}
