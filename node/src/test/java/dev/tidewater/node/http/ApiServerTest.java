package dev.tidewater.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.node.document.Planned;
import dev.tidewater.node.document.Preview;
import dev.tidewater.node.document.Repartition;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.remote.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiServerTest {
    private final List<Object> asked = new CopyOnWriteArrayList<>();
    private volatile Result<ReadAnswer> readAnswer = found(Optional.of("{\"events\":7}".getBytes(UTF_8)));
    private volatile Verdict verdict = new Verdict.Planned(3, 2, 1L << 40, 1);
    private final List<Boolean> typed = new CopyOnWriteArrayList<>();
    private volatile boolean warm;
    private ApiServer server;
    private RemoteJob remote;

    @BeforeEach
    void serve() throws IOException {
        server = ApiServer.bind(
                new InetSocketAddress("127.0.0.1", 0), "127.0.0.1", Optional.empty(), (_, _) -> Optional.empty());
        server.serve(new ScriptedJob(), "kafka:9092");
        remote = new RemoteJob(List.of(server.url()));
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void aPathThatDoesNotExistIsNotTakenForAKeyWithNoState() {
        byte[] key = "k".getBytes(UTF_8);
        assertThat(remote.read(key, false)).isPresent();
        RemoteJob astray = new RemoteJob(List.of(server.url() + "/v1"));

        assertThatThrownBy(() -> astray.read(key, false)).isInstanceOf(ProblemException.class);
    }

    @Test
    void aReadGoesOnToTheNextNodeIfTheFirstIsStarting() throws IOException {
        try (ApiServer starting = ApiServer.bind(
                new InetSocketAddress("127.0.0.1", 0), "127.0.0.1", Optional.empty(), (_, _) -> Optional.empty())) {
            RemoteJob both = new RemoteJob(List.of(starting.url(), server.url()));

            assertThatCode(() -> both.read("k".getBytes(UTF_8), false)).doesNotThrowAnyException();
        }
    }

    @Test
    void answersAReadWithTheViewAndItsPosition() throws Exception {
        HttpResponse<String> response = send("GET", "/v1/keys/m1", "");

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.body()).isEqualTo("{\"events\":7}");
        assertThat(response.headers().firstValue("Tidewater-Epoch")).hasValue("5");
        assertThat(response.headers().firstValue("Tidewater-Offset")).hasValue("42");
    }

    @Test
    void theRoomThatAnAnswerTookIsFreeOnceItHasBeenSent() throws Exception {
        server.add(List.of(Route.get(
                "/all",
                Route.Access.READ,
                request -> request.room().take(Runtime.getRuntime().maxMemory())
                        ? Response.ok("text/plain", new byte[1 << 20])
                        : Response.error(503, AnswerRoom.FULL))));

        assertThat(send("GET", "/all", "").statusCode()).isEqualTo(200);
        await().until(() -> send("GET", "/all", "").statusCode() == 200);
    }

    @Test
    void anErrorOnARequestsThreadFailsOnlyThatRequest() throws Exception {
        server.add(List.of(Route.get("/error", Route.Access.READ, _ -> {
            throw new NoClassDefFoundError("of a codec");
        })));

        assertThat(send("GET", "/error", "").statusCode()).isEqualTo(500);
    }

    @Test
    void aKeyThatSomebodyTypedIsMarkedAsSuch() {
        remote.readTyped("17", true);
        remote.read(new byte[] {17}, true);

        assertThat(typed).containsExactly(true, false);
    }

    @Test
    void isNotReadyUntilItIsWarm() throws Exception {
        assertThat(send("GET", "/v1/ready", "").statusCode()).isEqualTo(503);

        warm = true;

        assertThat(send("GET", "/v1/ready", "").statusCode()).isEqualTo(200);
    }

    @Test
    void takesKeysAsRawBytes() throws Exception {
        send("GET", "/v1/keys/a+%2F/%ff?stale=true", "");
        remote.read(new byte[] {0, '%', '?', (byte) 0x80}, false);

        assertThat(asked).containsExactly("612b2f2fff stale=true", "00253f80 stale=false");
    }

    @Test
    void tellsAnAbsentKeyFromOneThatItCannotRead() throws Exception {
        readAnswer = found(Optional.empty());
        assertThat(send("GET", "/v1/keys/m1", "").statusCode()).isEqualTo(404);
        assertThat(remote.read(new byte[] {1}, false)).isEmpty();

        readAnswer = Result.failed(Result.Fault.UNAVAILABLE, "no owner");
        assertThat(send("GET", "/v1/keys/m1", "").statusCode()).isEqualTo(503);
        assertThatThrownBy(() -> remote.read(new byte[] {1}, false))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("no owner");
    }

    @Test
    void passesCommandsOn() {
        assertThat(remote.rescale(8)).isEqualTo(new Planned(3, 2, 1L << 40, 1));
        remote.repartition(new Repartition("split", Optional.empty()));
        remote.repartition(new Repartition("merge", Optional.of("p7")));
        remote.repartition(new Repartition("drain", Optional.of("w2")));

        assertThat(asked)
                .containsExactly(
                        new Command.Rescale(8),
                        new Command.Split(Optional.empty()),
                        new Command.Merge(Optional.of(7L)),
                        new Command.Drain("w2"));
    }

    @Test
    void answersADryRunWithItsMovesAndGivesNoCommand() {
        Preview.Move move = new Preview.Move(Range.whole(3).toString(), Optional.of("w1"), "w2", 70);

        assertThat(remote.previewRescale(2)).isEqualTo(new Preview(2, 0, 1, 70, List.of(move), List.of()));
        assertThat(remote.previewRepartition(new Repartition("split", Optional.empty()))
                        .moves())
                .containsExactly(move);
        assertThat(asked).isEmpty();
    }

    @Test
    void reportsARefusalAsAConflict() throws Exception {
        verdict = new Verdict.Refused("no such worker");

        assertThat(send("POST", "/v1/rescale", "{\"workers\":2}").statusCode()).isEqualTo(409);
        assertThatThrownBy(() -> remote.rescale(2))
                .isExactlyInstanceOf(ProblemException.class)
                .hasMessage("no such worker");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST | /v1/rescale     | {"workers":0}          | 400 | at least 1
            POST | /v1/rescale     | {"workers":"8"}        | 400 | 'workers'
            POST | /v1/rescale     | {"workers":4294967297} | 400 | 'workers'
            POST | /v1/rescale     | {"workers":2,"dryRun":true} | 400 | no field 'dryRun'; use workers, dry_run
            POST | /v1/rescale     | {}                     | 400 | missing
            POST | /v1/rescale     | {                      | 400 | not JSON
            POST | /v1/rescale     | ''                     | 400 | the document
            POST | /v1/skip-record | {"stage":"s","topic":"t","partition":0} | 400 | either an offset or a timer
            POST | /v1/resume-output | {"topic":"t","action":"guess"} | 400 | resend or skip
            POST | /v1/resume-output | {"topic":"t","partition":1,"action":"guess"} | 400 | resend or skip
            POST | /v1/repartition | {"action":"shuffle"}   | 400 | split, merge
            POST | /v1/repartition | {"action":"drain"}     | 400 | name the worker
            GET  | /v1/rescale     | ''                     | 405 | POST
            GET  | /v1/keys/       | ''                     | 400 | name a key
            GET  | /v2/status      | ''                     | 404 | nothing at
            """)
    void turnsAwayABadRequestWithoutAskingTheJob(String method, String path, String body, int code, String error)
            throws Exception {
        HttpResponse<String> response = send(method, path, body);

        assertThat(response.statusCode()).isEqualTo(code);
        assertThat(response.body()).contains(error);
        assertThat(asked).isEmpty();
    }

    @Test
    void triesAnotherNodeButNeverSendsACommandTwice() throws Exception {
        String dropsRequests;
        try (ServerSocket rude = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            dropsRequests = "http://127.0.0.1:" + rude.getLocalPort();
            Thread.startVirtualThread(() -> hangUpOnOneCaller(rude));

            assertThatThrownBy(() -> new RemoteJob(List.of(dropsRequests, server.url())).rescale(2))
                    .hasMessageContaining("whether it took effect");
            assertThat(asked).isEmpty();
        }

        new RemoteJob(List.of(dropsRequests, server.url())).rescale(2);
        assertThat(asked).containsExactly(new Command.Rescale(2));
    }

    @Test
    void keepsAConnectionForRequestsInTurnButAnswersOnlyTheFirstOfThoseSentAhead() throws IOException {
        String read = "GET /v1/keys/m1 HTTP/1.1\r\n\r\n";
        try (Socket socket = connect()) {
            for (int i = 0; i < 3; i++) {
                socket.getOutputStream().write(read.getBytes(UTF_8));
                for (int next = 0; next != '}'; next = socket.getInputStream().read()) {
                    assertThat(next).isNotNegative();
                }
            }
            socket.getOutputStream().write(read.repeat(5).getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .containsOnlyOnce("200 OK");
        }
        assertThat(asked).hasSize(4);
    }

    @Test
    void takesAChunkedBodyAfterSayingContinueAndRefusesALongOne() throws Exception {
        assertThat(sendRaw("POST /v1/rescale HTTP/1.1\r\nConnection: close\r\nExpect: 100-continue\r\n"
                        + "Transfer-Encoding: chunked\r\n\r\n5\r\n{\"wor\r\n8\r\nkers\":2}\r\n0\r\n\r\n"))
                .containsSubsequence("100 Continue", "200 OK");
        assertThat(send("POST", "/v1/rescale", " ".repeat(100_000)).statusCode())
                .isEqualTo(413);
        assertThat(asked).containsExactly(new Command.Rescale(2));
    }

    @Test
    void refusesWhatIsNotARequestOrHasTooManyHeaders() throws IOException {
        for (String request : List.of(
                "hello\r\n\r\n",
                "GET a:b HTTP/1.1\r\n\r\n",
                "GET /%zz HTTP/1.1\r\n\r\n",
                "GET /v1/keys/m1 HTTP/1.1\r\n" + "a:b\r\n".repeat(101) + "\r\n")) {
            assertThat(sendRaw(request)).startsWith("HTTP/1.1 400");
        }
        assertThat(asked).isEmpty();
    }

    @Test
    void streamsAnAnswerOfUnknownLengthAndSendsNoBodyForHead() throws Exception {
        String line = "0123456789".repeat(10) + "\n";
        server.add(List.of(Route.get(
                "/long",
                Route.Access.READ,
                _ -> Response.streamed("text/plain", out -> {
                    for (int i = 0; i < 50_000; i++) {
                        out.write(line.getBytes(UTF_8));
                    }
                }))));

        assertThat(send("GET", "/long", "").body()).isEqualTo(line.repeat(50_000));
        assertThat(sendRaw("HEAD /long HTTP/1.1\r\nConnection: close\r\n\r\n")).endsWith("\r\n\r\n");
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(server.url()).getPort());
        socket.setSoTimeout(30_000);
        return socket;
    }

    private String sendRaw(String request) throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static void hangUpOnOneCaller(ServerSocket socket) {
        try (var caller = socket.accept()) {
            caller.getInputStream().read();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private HttpResponse<String> send(String method, String path, String body) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(server.url() + path))
                    .method(method, HttpRequest.BodyPublishers.ofString(body))
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    private static Result<ReadAnswer> found(Optional<byte[]> view) {
        return Result.ok(new ReadAnswer(view, new Epoch(5), 42));
    }

    private final class ScriptedJob implements JobAccess {
        @Override
        public Result<byte[]> keyOf(byte[] given, boolean isTyped) {
            typed.add(isTyped);
            return Result.ok(given);
        }

        @Override
        public boolean isWarm() {
            return warm;
        }

        @Override
        public Result<ReadAnswer> read(byte[] key, byte[] given, boolean allowStale, AnswerRoom.Claim room) {
            asked.add(HexFormat.of().formatHex(key) + " stale=" + allowStale);
            return readAnswer;
        }

        @Override
        public Result<JobStatus> status() {
            return Result.failed(Result.Fault.UNAVAILABLE, "no controller");
        }

        @Override
        public Result<Verdict> preview(Command command) {
            Verdict.Move move = new Verdict.Move(Range.whole(3), Optional.of("w1"), "w2", 70);
            return Result.ok(new Verdict.Foreseen(2, 0, 1, List.of(move), List.of()));
        }

        @Override
        public Result<RemedyAnswer> remedy(Remedy remedy, boolean confirmed) {
            asked.add(remedy);
            RemedyAnswer.Kind kind = confirmed ? RemedyAnswer.Kind.APPLIED : RemedyAnswer.Kind.UNCONFIRMED;
            return Result.ok(new RemedyAnswer(kind, "It is lost."));
        }

        @Override
        public Result<Verdict> command(Command command) {
            asked.add(command);
            return Result.ok(verdict);
        }
    }
}
