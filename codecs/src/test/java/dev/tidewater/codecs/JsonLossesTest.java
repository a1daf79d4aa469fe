package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonLossesTest {
    sealed interface Result {}

    record Charge(long cents) implements Result {}

    record Nothing() implements Result {}

    static class Hidden {
        long wh = 5;
    }

    static class Base {
        public long wh;
    }

    static final class Bonus extends Base {
        public long bonus = 1;
    }

    static final class Partly {
        public long events;
        long wh;

        static Partly of(long wh) {
            Partly partly = new Partly();
            partly.wh = wh;
            return partly;
        }
    }

    static final class OnlyWritten {
        OnlyWritten(int unused, int alsoUnused) {}

        public long getWh() {
            return 7;
        }
    }

    record Holder(List<Partly> list, Set<Partly> set, Map<String, Partly> map, Partly[] array, Base base, Object any) {}

    @Test
    void aResultOfASealedInterfaceIsPublishedWithItsFields() {
        JsonCodec<Result> codec = JsonCodec.of(Result.class);

        assertThat(codec.encodeOutput(new Charge(100))).asString(UTF_8).isEqualTo("{\"cents\":100}");
        assertThat(codec.encodeOutput(new Nothing())).asString(UTF_8).isEqualTo("{}");
    }

    @Test
    void whatCannotBeReadBackIsPublishedButNotStored() {
        assertThat(JsonCodec.of(OnlyWritten.class).encodeOutput(new OnlyWritten(1, 2)))
                .asString(UTF_8)
                .isEqualTo("{\"wh\":7}");
        assertRefused(OnlyWritten.class, new OnlyWritten(1, 2), "could not be read back");
        assertRefused(Result.class, new Charge(100), "could not be read back");
    }

    @Test
    void anObjectWhoseFieldsAreAllHiddenIsNeitherPublishedNorStored() {
        assertRefused(Hidden.class, new Hidden(), "sees none of the fields [wh]");
        assertThatThrownBy(() -> JsonCodec.of(Object.class).encodeOutput(List.of(new Hidden())))
                .hasMessageContaining("sees none of the fields [wh]");
    }

    @Test
    void aSubclassDoesNotLoseItsFields() {
        assertRefused(Base.class, new Bonus(), "would be a " + Base.class.getName());
        assertThatThrownBy(() -> JsonCodec.of(Base.class).encodeOutput(new Bonus()))
                .hasMessageContaining("would lack properties");
        assertThat(JsonCodec.of(Base.class).encodeOutput(new Base() {}))
                .asString(UTF_8)
                .isEqualTo("{\"wh\":0}");
    }

    @Test
    void aLossIsFoundWhereverItIs() {
        Partly lossy = Partly.of(3);
        record Days(BitSet seen) {}

        assertRefused(Partly.class, lossy, "value.wh would be another number");
        assertRefused(Holder.class, new Holder(List.of(lossy), null, null, null, null, null), ".list[].wh");
        assertRefused(Holder.class, new Holder(null, Set.of(lossy), null, null, null, null), ".set[].wh");
        assertRefused(Holder.class, new Holder(null, null, Map.of("a", lossy), null, null, null), ".map[].wh");
        assertRefused(Holder.class, new Holder(null, null, null, new Partly[] {lossy}, null, null), ".array[].wh");
        assertRefused(Holder.class, new Holder(null, null, null, null, new Bonus(), null), ".base is a");
        assertRefused(Days.class, new Days(BitSet.valueOf(new long[] {5})), "cannot write");
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    @JsonSubTypes(@JsonSubTypes.Type(Card.class))
    interface Payment {}

    record Card(long cents) implements Payment {}

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    static final class Sound {
        public List<String> none = List.of();
        public Map<String, Object> any = Map.of();
        public Set<Base> meters = Set.of();
        public JsonNode tree;
        public Payment payment;
        transient long cached;

        @JsonIgnore
        long ignored;

        final Object lock = new Object();
        private long underAnotherName;

        public long getWh() {
            return underAnotherName;
        }

        public void setWh(long wh) {
            underAnotherName = wh;
        }
    }

    @Test
    void anotherFormOfTheSameValueIsNoLossAndItsBytesAreJacksons() throws Exception {
        Sound sound = new Sound();
        sound.any = Map.of("a", 5L, "b", 1.1f, "c", new UUID(1, 2), "d", new Charge(1), "e", Map.of("n", Double.NaN));
        sound.meters = IntStream.range(0, 100)
                .mapToObj(wh -> {
                    Base meter = new Base();
                    meter.wh = wh;
                    return meter;
                })
                .collect(Collectors.toSet());
        sound.tree = JsonNodeFactory.instance.objectNode().put("n", 5L);
        sound.payment = new Card(3);
        sound.cached = 1;
        sound.ignored = 2;
        sound.setWh(3);
        ObjectMapper subclass = new ObjectMapper() {};

        assertThat(JsonCodec.of(Sound.class, subclass).withUnsortedSets().encode(sound))
                .isEqualTo(subclass.writeValueAsBytes(sound));
        assertThat(JsonCodec.of(Payment.class).encodeOutput(new Card(3)))
                .isEqualTo(JsonCodec.of(Payment.class).encode(new Card(3)));
    }

    @Test
    void whatAnEarlierBuildStoredIsStillRead() {
        assertThat(CodecChecks.decode(JsonCodec.of(Hidden.class), "{}".getBytes(UTF_8)))
                .isNotNull();
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    static final class Account {
        public Long freeUnits = 100L;
    }

    @Test
    void anOrderAKeysTypeAndANullAreLossesToo() {
        record Peaks(TreeSet<Long> top) {}
        record Recent(LinkedHashMap<String, Long> byArrival) {}
        record Unordered(Map<String, Long> any) {}
        LinkedHashMap<String, Long> backwards = new LinkedHashMap<>(Map.of("b", 1L));
        backwards.put("a", 2L);
        Account usedUp = new Account();
        usedUp.freeUnits = null;

        assertRefused(Peaks.class, new Peaks(new TreeSet<>(Comparator.reverseOrder())), "its comparator");
        assertThat(JsonCodec.of(Recent.class).forKeys().encode(new Recent(backwards)))
                .as("equal keys are one, in any order")
                .isEqualTo(
                        JsonCodec.of(Recent.class).encode(new Recent(new LinkedHashMap<>(new TreeMap<>(backwards)))));
        assertRefused(Map.class, Map.of(7L, 1), "as another type");
        assertRefused(Set.class, Set.of(7L), "of another class");
        assertRefused(Account.class, usedUp, ".freeUnits is null");
        assertThat(JsonCodec.of(Unordered.class).encode(new Unordered(backwards)))
                .isNotEmpty();
        assertThat(JsonCodec.of(Peaks.class).encode(new Peaks(new TreeSet<>(Set.of(1L)))))
                .isNotEmpty();
    }

    public static class Defaulted {
        private String plan;

        public String getPlan() {
            return plan == null ? "basic" : plan;
        }

        public void setPlan(String plan) {
            this.plan = plan;
        }
    }

    @Test
    void aNullThatItsGetterGivesADefaultForIsNoLoss() {
        assertThat(JsonCodec.of(Defaulted.class).encode(new Defaulted()))
                .asString()
                .contains("basic");
    }

    public static class DefaultedWithASet extends Defaulted {
        public Set<Long> seen = new LinkedHashSet<>(List.of(20L, 3L, 4L));
    }

    public static class OddlyNamed {
        private Long kWh;

        public Long getKWh() {
            return kWh == null ? 0L : kWh;
        }

        public void setKWh(Long given) {
            kWh = given;
        }
    }

    @Test
    void soItIsIfJacksonGivesThePropertyAnotherName() {
        assertThat(JsonCodec.of(OddlyNamed.class).encode(new OddlyNamed())).isNotEmpty();
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    public static class LimitedToo extends OddlyNamed {
        public Long limit = 0L;
    }

    public static class Created {
        private final Long kWh;

        @JsonCreator
        public Created(@JsonProperty("kwh") Long given) {
            kWh = given;
        }

        public Long getKWh() {
            return kWh == null ? 0L : kWh;
        }
    }

    @Test
    void anotherFieldsGetterExcusesNoNull() {
        LimitedToo unlimited = new LimitedToo();
        unlimited.limit = null;

        assertRefused(LimitedToo.class, unlimited, ".limit is null");
    }

    @Test
    void itsOwnDoesThoughTheClassHasNoSetter() {
        assertThat(JsonCodec.of(Created.class).encode(new Created(null))).isNotEmpty();
    }

    public static class Credit {
        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        public Long limit = 0L;
    }

    @Test
    void onlyTheGetterExcusesANull() {
        Credit unlimited = new Credit();
        unlimited.limit = null;

        assertThat(JsonCodec.of(DefaultedWithASet.class).encode(new DefaultedWithASet()))
                .isNotEmpty();
        assertRefused(Credit.class, unlimited, ".limit is null");
    }

    @Test
    void anOrderIsLostTooWhereTheFieldIsDeclaredByAnInterface() {
        record Top(Queue<Long> readings) {}
        record Sums(Map<String, Long> byName) {}

        assertRefused(Top.class, new Top(new PriorityQueue<>(List.of(9L, 8L))), "priority");
        assertRefused(Sums.class, new Sums(new TreeMap<>(String.CASE_INSENSITIVE_ORDER)), "its comparator");
        assertThat(JsonCodec.of(Sums.class).encode(new Sums(new TreeMap<>(Map.of("a", 1L)))))
                .isNotEmpty();
    }

    /** Not as a bad record, since the fault is the job's. */
    private static <T> void assertRefused(Class<T> type, T value, String why) {
        assertThatThrownBy(() -> JsonCodec.of(type).encode(value))
                .isExactlyInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(why);
    }
}
