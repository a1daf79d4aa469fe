package dev.tidewater.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.storage.cell.CellNames;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NamedStateTest {
    private static final Ttl TTL = Ttl.inProcessingTime(Duration.ofHours(1));
    private static final Stage<?, ?> STAGE = Job.reading("in", Codecs.STRING, Codecs.STRING)
            .keeping(new ValueSpec<>("plain", Codecs.LONG))
            .expiring(new ValueSpec<>("value", Codecs.LONG), TTL)
            .expiring(new MapSpec<>("map", Codecs.STRING, Codecs.LONG), TTL)
            .expiring(new ListSpec<>("list", Codecs.LONG), TTL)
            .process((_, _, _) -> {})
            .stages()
            .getFirst();

    @Test
    void expiringStateIsReadByItsAuthorsName() {
        assertThat(firstCellOf("value")).isEqualTo(CellNames.startOf("value.ttl"));
        assertThat(firstCellOf("map")).isEqualTo(CellNames.startOf("map.ttl"));
        assertThat(firstCellOf("list")).isEqualTo(CellNames.startOf("list.ttl-queue"));
    }

    @Test
    void anExportHasEachStateOnceAndNoBookkeeping() {
        assertThat(STAGE.states().stream()
                        .map(StateSpec::name)
                        .flatMap(name -> NamedState.storedAs(STAGE, name).stream()))
                .extracting(NamedState::name)
                .containsExactlyInAnyOrder("plain", "value", "map", "list");
    }

    private static byte[] firstCellOf(String name) {
        return NamedState.of(STAGE, name)
                .select(Optional.empty(), Optional.empty(), 1)
                .from();
    }
}
