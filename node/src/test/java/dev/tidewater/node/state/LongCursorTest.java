package dev.tidewater.node.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.node.http.ApiServer;
import dev.tidewater.node.http.Guard;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.remote.Query;
import dev.tidewater.node.remote.RemoteJob;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan's next page is asked for with the cursor that its last page gave, and that holds a whole key. */
class LongCursorTest {
    private static final Scan SCAN = new Scan(
            "in",
            new Selection(
                    CellNames.startOf("total"),
                    CellNames.endOfState(CellNames.startOf("total")),
                    10,
                    JobSchema.formatsOf(new ValueSpec<>("total", Codecs.LONG))),
            new byte[0]);

    private final List<Integer> keysGoneOnFrom = new CopyOnWriteArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {40_000, 50_000, 8 << 20})
    void aScanPassesAKeyOfSoManyBytes(int bytes) throws IOException {
        try (ApiServer server = serve((_, _) -> Optional.empty())) {
            goOnFromAKeyOf(bytes, server);
        }

        assertThat(keysGoneOnFrom).containsExactly(bytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {50_000, 1 << 20})
    void aCallerWithNoRightToScanIsRefusedOrCutOff(int bytes) throws IOException {
        try (ApiServer server = serve((_, _) -> Optional.of(Response.error(403, "show a token")))) {
            assertThatThrownBy(() -> goOnFromAKeyOf(bytes, server))
                    .hasMessageContaining(bytes == 50_000 ? "show a token" : "did not answer");
        }

        assertThat(keysGoneOnFrom).isEmpty();
    }

    private static void goOnFromAKeyOf(int bytes, ApiServer server) {
        Scan.Cursor cursor = new Scan.Cursor("layout", 0, new CellPosition(1, new byte[bytes], new byte[0]));
        new RemoteJob(List.of(server.url()))
                .scan(new Query().with("name", "total"), Optional.of(CursorText.of(SCAN, cursor)));
    }

    private ApiServer serve(Guard guard) throws IOException {
        Job job = Job.reading("in", Codecs.STRING, Codecs.STRING)
                .keeping(new ValueSpec<>("total", Codecs.LONG))
                .process((_, _, _) -> {});
        EngineAccess engine = (EngineAccess) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {EngineAccess.class}, (_, _, arguments) -> {
                    keysGoneOnFrom.add(((Scan.Cursor) arguments[1]).position().key().length);
                    return Result.ok(new Scan.Page(List.of(), Optional.empty()));
                });
        ApiServer server = ApiServer.bind(new InetSocketAddress("127.0.0.1", 0), "127.0.0.1", Optional.empty(), guard);
        server.add(new StateRoutes(job, engine).routes());
        return server;
    }
}
