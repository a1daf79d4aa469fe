package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.serde.SerdeCodec;
import dev.tidewater.testkit.JobHarness;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** The serde writes a set in the order that this JVM has given it. */
class ShuffledSerdeKeysTest {
    private static final String LABELS = "al,be,ga,de,ep,ze,et,th,io,ka,la,mu,nu,xi,om,pi,rh,si,ta,up";
    private static final Output<String, Long> OUT = Output.appends("out", Codecs.STRING, Codecs.LONG);
    private static final ValueSpec<Long> LAST = new ValueSpec<>("last", Codecs.LONG);
    private static final Codec<Set<String>> KEYS = SerdeCodec.of(
            Serdes.<Set<String>>serdeFrom(
                    (_, labels) -> String.join(",", labels).getBytes(UTF_8),
                    (_, bytes) -> Set.of(new String(bytes, UTF_8).split(",", -1))),
            "in");

    @Test
    void noStateIsKeptUnderSuchAKey() {
        JobHarness harness = JobHarness.start(() -> Job.reading("in", KEYS, Codecs.LONG)
                .deadLetters("rejects")
                .process((_, value, context) -> context.state(LAST).set(value)));

        assertThatThrownBy(() -> harness.input("in", Codecs.STRING, Codecs.LONG).send(LABELS, 1L))
                .hasStackTraceContaining("differs in each JVM");
    }

    @Test
    void aBroadcastTableFindsItSinceItStoresNoKey() {
        BroadcastTable<Set<String>, Long> rates = new BroadcastTable<>("rates", KEYS, Codecs.LONG);
        JobHarness harness = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.STRING)
                .readingBroadcast(rates)
                .writing(OUT)
                .process((key, labels, context) -> context.emit(
                        OUT,
                        key,
                        context.rows(rates).get(Set.of(labels.split(",", -1))).orElse(0L))));

        harness.input("rates", Codecs.STRING, Codecs.LONG).send(LABELS, 7L);
        harness.input("in", Codecs.STRING, Codecs.STRING).send("k", LABELS);

        assertThat(harness.take(OUT)).containsExactly(Map.entry("k", 7L));
    }
}
