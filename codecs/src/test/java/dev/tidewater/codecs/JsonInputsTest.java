package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.tidewater.api.BadRecordException;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonInputsTest {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonSubTypes({
        @JsonSubTypes.Type(value = Reading.class, name = "r"),
        @JsonSubTypes.Type(value = Plain.class, name = "p")
    })
    interface Event {}

    record Reading(Double kwh, Float small, Byte flag, double[] many, Object any, BigDecimal exact, String note)
            implements Event {}

    static final class Plain implements Event {
        @JsonAlias("energy")
        public double kwh;

        @JsonSetter(nulls = Nulls.SKIP)
        public int version = 1;

        public List<Event> parts;
    }

    static final class Place {
        public int floor;
    }

    static final class Outer {
        public long time;

        @JsonUnwrapped(prefix = "at_")
        public Place place;
    }

    @JsonDeserialize(builder = Built.Builder.class)
    record Built(long wh) {
        static final class Builder {
            private long wh;

            public Builder withWh(long given) {
                wh = given;
                return this;
            }

            public Built build() {
                return new Built(wh);
            }
        }
    }

    @JsonIgnoreProperties(ignoreUnknown = true)
    static final class Hidden {
        public String meter;
        long wh;
    }

    record Renamed(@JsonAlias("energy") double kwh, String note) {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'kwh':'NaN'",
                "'kwh':1e999",
                "'small':1e39",
                "'flag':200",
                "'many':[1,'Infinity']",
                "'any':[1e999]"
            })
    void aNumberIsCheckedWhereverTheTypeIsNamed(String field) {
        assertBad(Event.class, "{" + field + ",'type':'r'}");
        assertBad(Event.class, "{'type':'r'," + field + "}");
    }

    @Test
    void whatOnlyLooksLikeSuchANumberIsTaken() {
        Reading reading = (Reading) read(Event.class, "{'exact':1e999,'note':'NaN','kwh':1e3,'flag':-3,'type':'r'}");

        assertThat(reading.exact()).isEqualByComparingTo("1e999");
        assertThat(reading.kwh()).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type':'p'}",
                "{'type':'p','KWH':5}",
                "{'version':2,'type':'p'}",
                "{'type':'p','other':{'kwh':5}}",
                "{'type':'p','parts':[{'type':'p','kwh':5}]}",
                "{'type':'p','kwh':5,'parts':[{'type':'p'}]}",
                "{'type':'p','kwh':5,'energy':6}"
            })
    void aPlainClassNeedsEachPrimitiveOnce(String json) {
        assertBad(Event.class, json);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type':'p','kwh':5}",
                "{'energy':5,'type':'p'}",
                "{'type':'p','other':{'a':[{}]},'more':[{'b':{}}],'kwh':5}",
                "{'type':'p','parts':[{'type':'p','kwh':1},{'type':'r'},{'energy':1,'type':'p'}],'kwh':5}",
                "{'parts':[{'kwh':1,'type':'p','x':{}}],'type':'p','kwh':5}"
            })
    void aPlainClassThatHasThemIsRead(String json) {
        Plain plain = (Plain) read(Event.class, json);

        assertThat(plain.kwh).isEqualTo(5);
        assertThat(plain.version).isOne();
    }

    @Test
    void thatHoldsForUnwrappedFieldsBuildersAndNamesInAnyCase() {
        byte[] upper = "{\"FLOOR\":2}".getBytes(UTF_8);
        JsonCodec<Place> anyCase = JsonCodec.of(
                Place.class,
                JsonCodec.mapper()
                        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
                        .build());

        assertThat(anyCase.decodeInput(upper, 0, upper.length).floor).isEqualTo(2);
        assertThat(read(Outer.class, "{'at_floor':2,'time':1}").place.floor).isEqualTo(2);
        assertThat(read(Built.class, "{'wh':2}").wh()).isEqualTo(2);
        assertBad(Outer.class, "{'time':1}");
        assertBad(Outer.class, "{'at_floor':2}");
        assertBad(Built.class, "{}");
    }

    @Test
    void storedStateMayStillLackAPrimitiveThatWasAddedLater() {
        assertThat(CodecChecks.decode(JsonCodec.of(Place.class), "{}".getBytes(UTF_8)).floor)
                .isZero();
    }

    @Test
    void aFieldThatTheClassHidesIsTheJobsFault() {
        assertThat(read(Hidden.class, "{'meter':'m'}").meter).isEqualTo("m");
        assertThatThrownBy(() -> read(Hidden.class, "{'meter':'m','wh':5}"))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("cannot see that field");
    }

    @Test
    void aFieldThatComesAgainUnderItsAliasIsABadRecord() {
        assertThat(read(Renamed.class, "{'energy':1}").kwh()).isOne();
        assertBad(Renamed.class, "{'note':''}");
        assertBad(Renamed.class, "{'kwh':null}");
        assertBad(Renamed.class, "{'note':'','kwh':1,'energy':1}");
        assertBad(Renamed.class, "{'kwh':1,'energy':2,'note':''}");
    }

    static final class Derived {
        private final long wh;
        private int hash;

        @JsonCreator
        Derived(@JsonProperty("kwh") long kwh) {
            wh = kwh * 1000;
        }

        public long getWh() {
            return wh;
        }

        int cachedHash() {
            return hash;
        }
    }

    static final class EitherUnit {
        long total;

        public void setWh(long wh) {
            total = wh;
        }

        public void setKwh(long kwh) {
            total = kwh * 1000;
        }
    }

    static final class OnlyGetters {
        private long wh;
        private long time;

        public long getWh() {
            return wh;
        }

        long time() {
            return time;
        }
    }

    @Test
    void whatAClassWorksOutForItselfIsNoneOfTheSendersBusiness() {
        assertThat(read(Derived.class, "{'kwh':2}").getWh()).isEqualTo(2000);
        assertThat(read(Derived.class, "{'kwh':2,'hash':7}").cachedHash()).isZero();
        assertThat(read(EitherUnit.class, "{'kwh':2}").total).isEqualTo(2000);
        assertBad(Derived.class, "{}");
        assertBad(OnlyGetters.class, "{}");
        assertThatThrownBy(() -> read(OnlyGetters.class, "{'wh':1,'time':2}").time())
                .isInstanceOf(IllegalStateException.class);
    }

    static final class OneSetter {
        private long kwh;
        private int length;
        private boolean large;
        private String meter = "";

        public long getKwh() {
            return kwh;
        }

        public int getLength() {
            return length;
        }

        public boolean isLarge() {
            return large;
        }

        public String getMeter() {
            return meter;
        }

        public void setMeter(String given) {
            meter = given;
            length = given.length();
            Sizes.note(this);
        }
    }

    static final class Sizes {
        static void note(OneSetter reading) {
            if (reading.length > 3) {
                reading.large = true;
            }
        }
    }

    static final class OneArgument {
        final String meter;
        private long kwh;

        @JsonCreator
        OneArgument(@JsonProperty("meter") String meter) {
            this.meter = meter;
        }

        public long getKwh() {
            return kwh;
        }
    }

    @Test
    void aPrimitiveThatNoCodeAssignsMustBeGivenDespiteASetterOrACreator() {
        assertBad(OneSetter.class, "{'meter':'m'}");
        assertBad(OneArgument.class, "{'meter':'m'}");
        assertThat(read(OneArgument.class, "{'meter':'m','kwh':5}").getKwh()).isEqualTo(5);
    }

    @Test
    void oneThatIsWorkedOutNeedNotBeEvenIfItComesToZero() {
        assertThat(read(OneSetter.class, "{'meter':'','kwh':0}").getLength()).isZero();
        assertThat(read(OneSetter.class, "{'meter':'long','kwh':5}").isLarge()).isTrue();
        assertThat(read(Derived.class, "{'kwh':0}").getWh()).isZero();
    }

    enum Tariff {
        DAY,
        NIGHT
    }

    @Test
    void aNumberIsAnEnumsConstantOnlyWhereItIsWrittenAsOne() {
        record Use(
                Tariff tariff,
                EnumSet<Tariff> all,
                @JsonFormat(shape = JsonFormat.Shape.NUMBER) Tariff coded) {}

        assertThat(read(Use.class, "{'tariff':'DAY','all':['NIGHT'],'coded':1}"))
                .isEqualTo(new Use(Tariff.DAY, EnumSet.of(Tariff.NIGHT), Tariff.NIGHT));
        assertBad(Use.class, "{'tariff':1}");
        assertBad(Use.class, "{'all':[1]}");
    }

    enum Named {
        DAY,
        NIGHT;

        @JsonValue
        String code() {
            return name().substring(0, 1);
        }
    }

    enum Numbered {
        DAY,
        NIGHT;

        @JsonValue
        int code() {
            return this == DAY ? 10 : 20;
        }
    }

    enum Lettered {
        DAY,
        NIGHT;

        @JsonValue
        char code() {
            return name().charAt(0);
        }
    }

    @Test
    void norOfOneWhoseCodesAreLetters() {
        record Use(Lettered lettered) {}

        assertThat(read(Use.class, "{'lettered':'N'}")).isEqualTo(new Use(Lettered.NIGHT));
        assertBad(Use.class, "{'lettered':1}");
    }

    @Test
    void norIsItThatOfAnEnumWhoseCodesAreText() {
        record Use(Named named, Numbered numbered) {}

        assertThat(read(Use.class, "{'named':'N','numbered':20}")).isEqualTo(new Use(Named.NIGHT, Numbered.NIGHT));
        assertBad(Use.class, "{'named':1}");
    }

    private static <T> T read(Class<T> type, String json) {
        byte[] bytes = json.replace('\'', '"').getBytes(UTF_8);
        return JsonCodec.of(type).decodeInput(bytes, 0, bytes.length);
    }

    private static void assertBad(Class<?> type, String json) {
        assertThatThrownBy(() -> read(type, json)).isInstanceOf(BadRecordException.class);
    }
}
