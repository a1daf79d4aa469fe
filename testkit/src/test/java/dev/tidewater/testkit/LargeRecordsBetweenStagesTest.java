package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.engine.protocol.OutputLimits;
import dev.tidewater.engine.time.Envelope;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LargeRecordsBetweenStagesTest {
    record Id(long id) {}

    private static final Output<String, Long> SIZES = Output.appends("sizes", Codecs.STRING, Codecs.LONG);
    private static final BroadcastTable<String, Long> RATES = new BroadcastTable<>("rates", Codecs.STRING, Codecs.LONG);
    private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Codecs.LONG);

    @Test
    void aRekeyedStageGetsRecordsOfSeveralMegabytes() {
        JobHarness harness = JobHarness.start(() -> Job.reading("in", JsonCodec.of(Id.class), Codecs.BYTES)
                .readingBroadcast(RATES)
                .deadLetters("rejects")
                .writing(SIZES)
                .process((_, value, context) -> {
                    context.state(TOTAL).set(context.rows(RATES).get("rate").orElse(0L));
                    context.emit(SIZES, "size", (long) value.length);
                }));

        Input<String, byte[]> input = harness.input("in", Codecs.STRING, Codecs.BYTES);
        for (int bytes : List.of(2_500_000, 7_999_000, 8_000_000)) {
            input.send("{\"id\":1}", new byte[bytes]);
        }

        assertThat(harness.take(SIZES)).map(Map.Entry::getValue).containsExactly(2_500_000L, 7_999_000L);
        assertThat(harness.takeRejects("rejects")).hasSize(1);
    }

    @Test
    void whatARecordCarriesForALookupDoesNotCountTowardsItsLimit() {
        Output<String, byte[]> hop = Output.internal("hop", Codecs.STRING, Codecs.BYTES);
        JobHarness harness = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.INT)
                .deadLetters("rejects")
                .writing(hop)
                .process((key, bytes, context) -> context.emit(hop, key, new byte[bytes]))
                .then(Job.reading(hop)
                        .readingBroadcast(RATES)
                        .writing(SIZES)
                        .process((key, value, context) -> context.emit(SIZES, key, (long) value.length))));
        int most = OutputLimits.MAX_RECORD_BYTES - Envelope.HEADER_BYTES - 1;

        harness.input("in", Codecs.STRING, Codecs.INT).send("k", most).send("k", most + 1);

        assertThat(harness.take(SIZES)).map(Map.Entry::getValue).containsExactly((long) most);
        assertThat(harness.takeRejects("rejects")).hasSize(1);
    }
}
