package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.RegistryCodec;
import dev.tidewater.codecs.SchemaRegistry;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.engine.storage.schema.Trust;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import java.math.BigDecimal;
import java.net.URL;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades that would give a few JSON keys other bytes, which a sample of the stored ones need not show. */
class KeySettingsTest {
    record Account(long id, String region) {}

    record Annotated(long id, @JsonInclude(Include.NON_NULL) String region) {}

    record Numbers(long id, int shard) {}

    record AnyId(
            @JsonSerialize(using = ToStringSerializer.class) Object id) {}

    record Name(@JsonValue String text) {}

    record Named(long id, List<Name> regions) {}

    static final class Flat {
        @JsonUnwrapped
        public Account account;
    }

    @JsonSerialize(using = ToStringSerializer.class)
    record Text(String text) {}

    record Wrapped(Text name) {}

    record Spelt(
            @JsonSerialize(using = ToStringSerializer.class) Account account) {}

    record Linked(URL link) {}

    record Numbered(Map<Long, String> names) {}

    static final class Open {
        @JsonAnyGetter
        public Map<String, String> others() {
            return Map.of();
        }
    }

    record Day(LocalDate day) {}

    record OtherDay(@JsonFormat(pattern = "dd.MM.yyyy") LocalDate day) {}

    record Rich(List<Account> owners, Map<String, String> labels, BigDecimal price, JsonNode more, Instant at) {}

    private static final Codec<Account> PLAIN = JsonCodec.of(Account.class);
    private static final Codec<Account> WITHOUT_NULLS = codec(Account.class, leavingOut(Include.NON_NULL));

    static Stream<Arguments> changes() {
        return Stream.of(
                Arguments.of("labels", leavingOut(Include.NON_NULL)),
                Arguments.of("labels", JsonCodec.mapper().enable(JsonWriteFeature.ESCAPE_NON_ASCII)),
                Arguments.of("price", JsonCodec.mapper().enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)),
                Arguments.of("more", JsonCodec.mapper().disable(JsonNodeFeature.WRITE_NULL_PROPERTIES)),
                Arguments.of(
                        "owners", JsonCodec.mapper().enable(SerializationFeature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED)),
                Arguments.of("owners.element.region", leavingOut(Include.NON_EMPTY)));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void aSettingChangesThePrintOfAFieldThatItBearsOn(String path, JsonMapper.Builder settings) {
        assertThat(codec(Rich.class, settings).keyPrints().get(path))
                .isNotNull()
                .isNotEqualTo(JsonCodec.of(Rich.class).keyPrints().get(path));
    }

    @Test
    void thePrintsThatJobsHaveStoredStayAsTheyAre() {
        assertThat(JsonCodec.of(Rich.class).keyPrints())
                .hasToString(
                        "{=0, at=3e2c00c4, labels=b0d195d7, more=20f04d40, owners=805a3a40, owners.element.id=457b1316, owners.element.region=acd4a9ae, price=eb6af698}");
    }

    @Test
    void leavingOutNullsIsRefusedForAStagesKeysInEitherDirection() {
        assertThat(obstacle(rekeyed(PLAIN), rekeyed(WITHOUT_NULLS))).contains("the field 'region' of its keys");
        assertThat(obstacle(rekeyed(WITHOUT_NULLS), rekeyed(PLAIN))).contains("the field 'region' of its keys");
        assertThat(obstacle(rekeyed(PLAIN).carriedOverTo(rekeyed(WITHOUT_NULLS)), rekeyed(WITHOUT_NULLS)))
                .contains("'region'");
        assertThat(Compatibility.ofKeys(rekeyed(WITHOUT_NULLS), rekeyed(PLAIN))).isPresent();
    }

    @Test
    void aFieldThatIsWrittenAsItsTextHasTheSamePrintInEveryJvm() {
        assertThat(JsonCodec.of(AnyId.class).keyPrints()).hasToString("{=0, id=b834e55e}");
    }

    @Test
    void textInAWrapperIsHeldToItsEscapes() {
        Codec<Named> escaping = codec(Named.class, JsonCodec.mapper().enable(JsonWriteFeature.ESCAPE_NON_ASCII));

        assertThat(obstacle(rekeyed(JsonCodec.of(Named.class)), rekeyed(escaping)))
                .contains("'regions.element()'");
    }

    @ParameterizedTest
    @ValueSource(classes = {Flat.class, Wrapped.class, Spelt.class, Linked.class, Numbered.class, Open.class})
    void soIsTextThatIsNoPlainProperty(Class<?> type) {
        Codec<?> escaping = codec(type, JsonCodec.mapper().enable(JsonWriteFeature.ESCAPE_NON_ASCII));

        assertThat(obstacle(rekeyed(JsonCodec.of(type)), rekeyed(escaping))).contains("in other bytes");
    }

    @Test
    void anUnwrappedPartIsHeldToItsNulls() {
        assertThat(obstacle(
                        rekeyed(JsonCodec.of(Flat.class)), rekeyed(codec(Flat.class, leavingOut(Include.NON_NULL)))))
                .contains("in other bytes");
    }

    @Test
    void anAnnotationCountsAsASetting() {
        assertThat(obstacle(rekeyed(PLAIN), rekeyed(JsonCodec.of(Annotated.class))))
                .contains("'region'");
        assertThat(obstacle(rekeyed(WITHOUT_NULLS), rekeyed(JsonCodec.of(Annotated.class))))
                .isEmpty();
        assertThat(JsonCodec.of(OtherDay.class).keyPrints())
                .isNotEqualTo(JsonCodec.of(Day.class).keyPrints());
    }

    @Test
    void theKeysOfAMapAreHeldToTheirSettingsInAnyFraming() {
        SchemaRegistry registry = SchemaRegistry.inMemory();
        JsonCodec<Account> withoutNulls = codec(Account.class, leavingOut(Include.NON_NULL));

        assertThat(obstacle(withMap(PLAIN), withMap(WITHOUT_NULLS))).contains("the keys in the state 'seen'");
        assertThat(obstacle(withMap(RegistryCodec.json(PLAIN, 7)), withMap(RegistryCodec.json(WITHOUT_NULLS, 7))))
                .contains("'region'");
        assertThat(obstacle(withMap(PLAIN), withMap(withoutNulls.in(registry)))).contains("'region'");
    }

    @Test
    void soAreThoseOfOneThatIsNotDeclared() {
        UndeclaredStates.OfRange first = rangeOf("first", List.of());
        assertThat(first.use(mapOf(PLAIN))).isEmpty();
        List<StateNote> notes = first.drain();

        assertThat(rangeOf("second", notes).use(mapOf(PLAIN))).isEmpty();
        assertThat(rangeOf("second", notes).use(mapOf(WITHOUT_NULLS)).orElse(""))
                .contains("'region'");
    }

    @Test
    void settingsThatNoKeyCanShowAreAccepted() {
        JsonMapper.Builder forReading = JsonCodec.mapper().enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
        JsonMapper.Builder forText = leavingOut(Include.NON_EMPTY).enable(JsonWriteFeature.ESCAPE_NON_ASCII);

        assertThat(obstacle(rekeyed(PLAIN), rekeyed(codec(Account.class, forReading))))
                .isEmpty();
        assertThat(obstacle(rekeyed(JsonCodec.of(Numbers.class)), rekeyed(codec(Numbers.class, forText))))
                .isEmpty();
    }

    @Test
    void codeFollowsAReleaseThatTookNoPrintsAndCanGoBackToIt() {
        JobSchema now = rekeyed(WITHOUT_NULLS);
        JobSchema released = now.withKeyPrints(List.of());

        assertThat(obstacle(released, now)).isEmpty();
        assertThat(obstacle(now, released)).isEmpty();
        assertThat(Compatibility.ofState(rekeyed(PLAIN), List.of(released, now)))
                .isPresent();
    }

    private static JsonMapper.Builder leavingOut(Include values) {
        return JsonCodec.mapper().defaultPropertyInclusion(JsonInclude.Value.construct(values, values));
    }

    private static <T> JsonCodec<T> codec(Class<T> type, JsonMapper.Builder settings) {
        return JsonCodec.of(type, settings.build());
    }

    private static String obstacle(JobSchema stored, JobSchema next) {
        return Compatibility.ofState(next, List.of(stored)).orElse("");
    }

    private static JobSchema rekeyed(Codec<?> keys) {
        Job job = Job.reading("in", keys, Codecs.STRING).process((_, _, _) -> {});
        return JobSchema.of(KeyLayouts.OF_NEW_JOB.applyTo(job, List.of()), List.of());
    }

    private static MapSpec<Account, Long> mapOf(Codec<Account> keys) {
        return new MapSpec<>("seen", keys, Codecs.LONG);
    }

    private static JobSchema withMap(Codec<Account> keys) {
        return JobSchema.of(
                Job.reading("in", Codecs.STRING, Codecs.STRING)
                        .keeping(mapOf(keys))
                        .process((_, _, _) -> {}),
                List.of());
    }

    private static UndeclaredStates.OfRange rangeOf(String build, List<StateNote> notes) {
        Job job = Job.reading("in", Codecs.STRING, Codecs.STRING).process((_, _, _) -> {});
        return new UndeclaredStates(job.stages().getFirst(), Code.of(job, build, List.of()), Trust.USUAL)
                .ofRange(notes);
    }
}
