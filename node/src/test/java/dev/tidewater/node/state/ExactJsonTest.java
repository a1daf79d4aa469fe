package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.api.spi.StoredState;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExactJsonTest {
    @Test
    void theCellOfAWindowWithUpdatesIsReadAsItIsShown() throws IOException {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("in", Codecs.STRING, Codecs.LONG)
                        .eventTime(EventTime.<Long>ofRecords(Duration.ZERO).lateTo("late")))
                .byKey()
                .window(Windows.tumbling(Duration.ofHours(1)))
                .withUpdates()
                .aggregate("count", Aggregate.count());
        Codec<?> cells = StoredState.of(pipeline.job().stages().getFirst()).entrySet().stream()
                .filter(state -> state.getKey().startsWith("count.updates"))
                .map(state -> ((MapSpec<?, ?>) state.getValue()).valueCodec())
                .findFirst()
                .orElseThrow();
        byte[] line = "{\"v\":{\"value\":99,\"reported\":23,\"isReported\":true,\"isClosed\":false,\"revision\":1}}"
                .getBytes(UTF_8);

        byte[] cell = new ExactJson(cells).read((Map<?, ?>) JsonTree.parse(line, 0, line.length), "v");

        assertThat(cells.decode(cell, 0, cell.length).toString()).contains("value=99", "reported=23");
    }
}
