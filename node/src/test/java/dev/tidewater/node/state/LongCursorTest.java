package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.node.http.ApiServer;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import dev.tidewater.node.remote.Query;
import dev.tidewater.node.remote.RemoteJob;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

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

    @Test
    void aScanPassesAKeyOf40Kilobytes() throws IOException {
        assertThat(failureToGoOnFromAKeyOf(40_000)).isEmpty();
    }

    @Test
    void andOneOf50() throws IOException {
        String failure = failureToGoOnFromAKeyOf(50_000);

        KnownBug.expectFailure(
                "SX1", "not an HTTP request", () -> assertThat(failure).isEmpty());
    }

    private static String failureToGoOnFromAKeyOf(int bytes) throws IOException {
        String cursor =
                CursorText.of(SCAN, new Scan.Cursor("layout", 0, new CellPosition(1, new byte[bytes], new byte[0])));
        try (ApiServer server = ApiServer.bind(
                new InetSocketAddress("127.0.0.1", 0), "127.0.0.1", Optional.empty(), (_, _) -> Optional.empty())) {
            server.add(List.of(Route.get(
                    "/v1/scan",
                    Route.Access.OPERATE,
                    _ -> Response.ok("application/json", "{\"results\":[]}".getBytes(UTF_8)))));
            RemoteJob job = new RemoteJob(List.of(server.url()));
            Throwable failure = catchThrowable(
                    () -> job.scan(new Query().with("name", "total").with("cursor", cursor)));
            return failure == null ? "" : String.valueOf(failure.getMessage());
        }
    }
}
