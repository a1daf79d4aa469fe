package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NullValuesTest {
    /** Writes null as something that it cannot read. */
    private static final Codec<Long> DIGITS = new Codec<>() {
        @Override
        public byte[] encode(Long value) {
            return Codecs.STRING.encode(String.valueOf(value));
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            return Long.valueOf(Codecs.STRING.decode(bytes, offset, length));
        }
    };

    private static final ValueSpec<Long> VALUE = new ValueSpec<>("value", DIGITS);
    private static final MapSpec<String, Long> MAP = new MapSpec<>("map", Codecs.STRING, DIGITS);
    private static final ListSpec<Long> LIST = new ListSpec<>("list", DIGITS);
    private static final MapSpec<String, Long> RECENT = new MapSpec<>("recent", Codecs.STRING, DIGITS);
    private static final ListSpec<Long> TRAIL = new ListSpec<>("trail", DIGITS);
    private static final Output<String, Long> HOP = Output.internal("hop", Codecs.STRING, DIGITS);
    private static final Ttl HOUR = Ttl.inProcessingTime(Duration.ofHours(1));

    @ParameterizedTest
    @ValueSource(strings = {"value", "map", "list", "recent", "trail", "hop"})
    void theCallThatWritesNullFailsItself(String where) {
        JobHarness job = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.STRING)
                .keeping(VALUE, MAP, LIST)
                .expiring(RECENT, HOUR)
                .expiring(TRAIL, HOUR)
                .writing(HOP)
                .deadLetters("bad")
                .onFailure(OnFailure.DEAD_LETTER)
                .process((key, place, context) -> {
                    switch (place) {
                        case "value" -> context.state(VALUE).set(null);
                        case "map" -> context.state(MAP).put("a", null);
                        case "list" -> context.state(LIST).add(null);
                        case "recent" -> context.state(RECENT).put("a", null);
                        case "trail" -> context.state(TRAIL).add(null);
                        default -> context.emit(HOP, key, null);
                    }
                })
                .then(Job.reading(HOP).process((_, _, _) -> {})));

        job.input("in", Codecs.STRING, Codecs.STRING).send("ann", where);

        int rejected = job.takeRejects("bad").size();
        assertThat(rejected).isOne();
    }
}
