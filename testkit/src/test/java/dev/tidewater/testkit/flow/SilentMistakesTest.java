package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.JobHarness;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sound jobs that could get a wrong result with no error. */
class SilentMistakesTest {
    record Tags(Set<String> names) {}

    record Price(double euros) {}

    private static final ValueSpec<String> VALUE = new ValueSpec<>("value", Codecs.STRING);
    private static final MapSpec<String, String> MAP = new MapSpec<>("map", Codecs.STRING, Codecs.STRING);

    @Test
    void aJoinSeesTheRowsThatItsTableHadBeforeTheJobBegan() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(plain("left"))
                        .byKey()
                        .join("j", pipeline.table(plain("right")), (_, row) -> row.orElse("no row"))
                        .to(OUT));

        rig.harness.atOnce(() -> {
            IntStream.range(0, 5_000).forEach(i -> rig.send("right", "k" + i, "row", 0));
            rig.send("left", "k4999", "order", 1);
        });

        List<String> results = rig.results();
        assertThat(results).containsExactly("k4999 row");
    }

    @Test
    void twoTablesThatAreJoinedWithEachOtherDoNotWaitForEver() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            KeyedFlow<String, String> left = pipeline.from(plain("left")).byKey();
            KeyedFlow<String, String> right = pipeline.from(plain("right")).byKey();
            left.join("l", right.asTable(), (text, _) -> text).to(OUT);
            right.join("r", left.asTable(), (text, _) -> text).to(OUT);
        });

        rig.harness.atOnce(() -> rig.send("left", "k", "one", 0).send("right", "k", "two", 0));

        assertThat(rig.results()).containsExactlyInAnyOrder("k one", "k two");
    }

    @Test
    void aKeyWithHalfASurrogatePairIsNotCountedWithAnother() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(plain("left").deadLetters("bad"))
                        .keyBy(text -> text.substring(0, 4), Codecs.STRING, Codecs.STRING)
                        .aggregate("count", Aggregate.count())
                        .map(String::valueOf)
                        .to(OUT));

        rig.send("left", "ann", "why?", 0).send("left", "ann", "why😀", 0).send("left", "ann", "?😀?", 0);

        assertThat(rig.results()).containsExactly("why? 1", "?😀? 1");
        assertThat(rig.harness.takeRejects("bad")).hasSize(1);
    }

    @Test
    void equalSetsAreOneKeyInJson() {
        Codec<Tags> codec = JsonCodec.of(Tags.class);
        byte[] one = codec.encode(new Tags(new LinkedHashSet<>(List.of("a", "b"))));
        byte[] other = codec.encode(new Tags(new LinkedHashSet<>(List.of("b", "a"))));

        KnownBug.expectFailure("A17", "but was", () -> assertThat(one).isEqualTo(other));
    }

    @Test
    void aQuotedNanInAnInputIsABadRecord() {
        JobHarness job = JobHarness.start(() -> Job.reading("in", Codecs.STRING, JsonCodec.of(Price.class))
                .deadLetters("bad")
                .process((_, _, _) -> {}));

        job.input("in", Codecs.STRING, Codecs.STRING).send("ann", "{\"euros\":\"NaN\"}");

        int rejected = job.takeRejects("bad").size();
        KnownBug.expectFailure("A17", "but was: 0", () -> assertThat(rejected).isOne());
    }

    @Test
    void eachBranchGetsTheRecordAsItWas() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Flow<String, StringBuilder> texts = pipeline.from(plain("left")).map(StringBuilder::new);
            texts.map(text -> text.append(" with tax").toString()).to(OUT);
            texts.map(StringBuilder::toString).to(OUT);
        });

        List<String> results = rig.send("left", "k", "100", 0).results();

        assertThat(results).hasSize(2);
        KnownBug.expectFailure(
                "A17", "k 100 with tax", () -> assertThat(results).contains("k 100"));
    }

    @Test
    void aShortenedTimeToLiveHoldsForWhatIsWrittenAgain() {
        assertThat(seenTwoDaysAfterTheLifetimeBecameAnHour(Timer.Domain.PROCESSING_TIME))
                .isEqualTo("nothing nothing");
    }

    @Test
    void aShortenedTimeToLiveInEventTimeHoldsForWhatIsWrittenAgain() {
        String seen = seenTwoDaysAfterTheLifetimeBecameAnHour(Timer.Domain.EVENT_TIME);

        KnownBug.expectFailure("A17", "new new", () -> assertThat(seen).isEqualTo("nothing nothing"));
    }

    private static String seenTwoDaysAfterTheLifetimeBecameAnHour(Timer.Domain domain) {
        AtomicReference<Duration> lifetime = new AtomicReference<>(Duration.ofDays(30));
        JobHarness job = JobHarness.start(
                () -> plain("in")
                        .eventTime(EventTime.ofRecords(Duration.ZERO))
                        .expiring(VALUE, new Ttl(domain, lifetime.get()))
                        .expiring(MAP, new Ttl(domain, lifetime.get()))
                        .writing(OUT)
                        .process((key, text, context) -> {
                            String entry = context.state(MAP).getOrDefault("entry", "nothing");
                            context.emit(OUT, key, context.state(VALUE).orElse("nothing") + " " + entry);
                            context.state(VALUE).set(text);
                            context.state(MAP).put("entry", text);
                        }),
                Disruption.MOVE);
        Input<String, String> in = job.input("in", Codecs.STRING, Codecs.STRING);
        in.send("ann", "old");
        lifetime.set(Duration.ofHours(1));
        in.send("ann", "new");
        job.advance(Duration.ofDays(2));
        in.send("ann", "newer");
        return job.take(OUT).stream().map(Map.Entry::getValue).toList().getLast();
    }

    private static Stage.Builder<String, String> plain(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING);
    }
}
