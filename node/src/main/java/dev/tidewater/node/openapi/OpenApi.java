package dev.tidewater.node.openapi;

import com.fasterxml.jackson.jr.ob.JSON;
import dev.tidewater.node.console.Scene;
import dev.tidewater.node.document.AcceptLoss;
import dev.tidewater.node.document.AcceptStore;
import dev.tidewater.node.document.BelieveTime;
import dev.tidewater.node.document.Capacity;
import dev.tidewater.node.document.Failure;
import dev.tidewater.node.document.FollowInput;
import dev.tidewater.node.document.Mended;
import dev.tidewater.node.document.OrderJoin;
import dev.tidewater.node.document.Planned;
import dev.tidewater.node.document.Preview;
import dev.tidewater.node.document.RaiseFeatureLevel;
import dev.tidewater.node.document.RejectSchema;
import dev.tidewater.node.document.RemedyResult;
import dev.tidewater.node.document.Repartition;
import dev.tidewater.node.document.ReplaceJournal;
import dev.tidewater.node.document.Rescale;
import dev.tidewater.node.document.ResetInput;
import dev.tidewater.node.document.ResumeOutput;
import dev.tidewater.node.document.RetryRecord;
import dev.tidewater.node.document.SavepointInfo;
import dev.tidewater.node.document.ScanFrom;
import dev.tidewater.node.document.SkipRecord;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.document.WorkerGone;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

/** Serves the description. A route that the file lacks shows with no summary, and one that only the file has with no security. */
public final class OpenApi {
    private static final List<Class<? extends Record>> DOCUMENTS = List.of(
            AcceptLoss.class,
            AcceptStore.class,
            Capacity.class,
            Failure.class,
            Planned.class,
            Mended.class,
            Preview.class,
            RaiseFeatureLevel.class,
            RejectSchema.class,
            OrderJoin.class,
            RemedyResult.class,
            Repartition.class,
            ReplaceJournal.class,
            Rescale.class,
            ResumeOutput.class,
            SavepointInfo.All.class,
            SavepointInfo.Deleted.class,
            SavepointInfo.Order.class,
            ScanFrom.class,
            Scene.class,
            Scene.Trends.class,
            SkipRecord.class,
            RetryRecord.class,
            BelieveTime.class,
            FollowInput.class,
            ResetInput.class,
            Status.class,
            WorkerGone.class);

    private OpenApi() {}

    public static List<Route> routes(Supplier<List<Route>> table) {
        return List.of(Route.get("/v1/openapi.json", Route.Access.READ, _ -> describe(table.get())));
    }

    private static Response describe(List<Route> table) {
        try (InputStream words = OpenApi.class.getResourceAsStream("/openapi.yaml")) {
            Map<String, Object> document = asMap(new Load(LoadSettings.builder().build()).loadFromInputStream(words));
            for (Route route : table) {
                Map<String, Object> operation = within(
                        within(within(document, "paths"), route.path()),
                        route.method().toLowerCase(Locale.ROOT));
                operation.put(
                        "security",
                        tokensFor(route.access()).stream()
                                .map(token -> Map.of(token, List.of()))
                                .toList());
                within(operation, "responses").put("default", Map.of("$ref", "#/components/responses/Failure"));
            }
            within(within(document, "components"), "schemas").putAll(Schemas.of(DOCUMENTS));
            return Response.ok("application/json", JSON.std.asBytes(document));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> tokensFor(Route.Access access) {
        return switch (access) {
            case OPEN -> List.of();
            case READ -> List.of("readToken", "operateToken");
            case OPERATE -> List.of("operateToken");
        };
    }

    private static Map<String, Object> within(Map<String, Object> parent, String key) {
        return asMap(parent.computeIfAbsent(key, _ -> new LinkedHashMap<>()));
    }

    @SuppressWarnings("unchecked")
    private static Map<String, Object> asMap(Object node) {
        return (Map<String, Object>) node;
    }
}
