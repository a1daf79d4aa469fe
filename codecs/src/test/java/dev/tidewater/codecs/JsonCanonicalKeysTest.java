package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Output;
import dev.tidewater.api.RemoteSchemaCodec;
import java.math.BigDecimal;
import java.net.URI;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class JsonCanonicalKeysTest {
    record Tree(String name, JsonNode tree) {}

    record Trees(Set<ObjectNode> trees) {}

    record Linked(LinkedHashSet<String> tags) {}

    record ReadInOrder(
            @JsonDeserialize(as = LinkedHashSet.class) Set<String> tags) {}

    record Loose(Collection<String> tags) {}

    record Anything(Object value) {}

    record Labels(LinkedHashMap<String, Integer> labels) {}

    record Place(String name) {}

    record ByPlace(Map<Place, Integer> counts) {}

    record Links(Map<URI, Integer> counts) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
    interface Unlisted {}

    record Tagged(Set<String> tags) implements Unlisted {}

    record Settled(
            SortedSet<Integer> sorted,
            EnumSet<DayOfWeek> days,
            Set<Integer> plain,
            Map<Integer, String> names,
            Collection<String> list,
            BigDecimal amount) {}

    static final class Open {
        @JsonAnyGetter
        @JsonAnySetter
        final Map<String, Integer> rest = new LinkedHashMap<>();
    }

    @Test
    void aTreeIsSortedAtAnyDepth() {
        assertOneKey(JsonCodec.of(JsonNode.class), JsonCanonicalKeysTest::tree, "{'a':1,'b':1,'c':1}");
        assertOneKey(
                JsonCodec.of(Tree.class),
                names -> new Tree(
                        "t", JsonNodeFactory.instance.arrayNode().add(2).add(tree(names))),
                "{'name':'t','tree':[2,{'a':1,'b':1,'c':1}]}");
        assertOneKey(JsonCodec.of(Anything.class), names -> new Anything(tree(names)), "{'value':{'a':1,'b':1,'c':1}}");
    }

    @Test
    void aSetOfTreesIsSortedByTheirSortedFields() {
        assertOneKey(
                JsonCodec.of(Trees.class),
                names -> new Trees(Set.of(tree(names), tree(List.of("b")))),
                "{'trees':[{'a':1,'b':1,'c':1},{'b':1}]}");
    }

    @Test
    void aSetIsSortedWhateverItIsDeclaredAs() {
        String tags = "{'tags':['a','b','c']}";

        assertOneKey(JsonCodec.of(Linked.class), names -> new Linked(new LinkedHashSet<>(names)), tags);
        assertOneKey(JsonCodec.of(ReadInOrder.class), names -> new ReadInOrder(new LinkedHashSet<>(names)), tags);
        assertOneKey(JsonCodec.of(Loose.class), names -> new Loose(new LinkedHashSet<>(names)), tags);
        assertOneKey(JsonCodec.of(Collection.class), LinkedHashSet::new, "['a','b','c']");
        assertOneKey(JsonCodec.of(Object.class), names -> List.of(new LinkedHashSet<>(names)), "[['a','b','c']]");
        assertOneKey(
                JsonCodec.of(Unlisted.class),
                names -> new Tagged(new LinkedHashSet<>(names)),
                "{'@class':'" + Tagged.class.getName() + "','tags':['a','b','c']}");
    }

    @Test
    void aMapIsSortedWhateverTheMapperSays() {
        for (ObjectMapper mapper : List.of(JsonCodec.mapper().build(), new ObjectMapper())) {
            assertOneKey(
                    JsonCodec.of(Labels.class, mapper),
                    names -> new Labels(mapOf(names, name -> name)),
                    "{'labels':{'a':1,'b':1,'c':1}}");
            assertOneKey(
                    JsonCodec.of(Open.class, mapper),
                    names -> {
                        Open open = new Open();
                        open.rest.putAll(mapOf(names, name -> name));
                        return open;
                    },
                    "{'a':1,'b':1,'c':1}");
        }
    }

    @Test
    void soIsOneWhoseKeysCannotBeCompared() {
        Codec<ByPlace> keys =
                JsonCodec.of(ByPlace.class, new ObjectMapper()).forKeys().canonical();

        assertThat(keys.encodeOutput(new ByPlace(mapOf(List.of("a", "b"), Place::new))))
                .isEqualTo(keys.encodeOutput(new ByPlace(mapOf(List.of("b", "a"), Place::new))));
    }

    @Test
    void aTreesDecimalsHaveOneScale() {
        Codec<JsonNode> keys = JsonCodec.of(JsonNode.class).forKeys().canonical();

        assertThat(List.of("1.5", "1.500", "1E+2", "100.0", "1E+30"))
                .map(number -> text(keys.encode(DecimalNode.valueOf(new BigDecimal(number)))))
                .containsExactly("1.5", "1.5", "100", "100", "1E+30");
    }

    @Test
    void equalUrisAreOneKey() {
        Codec<URI> keys = JsonCodec.of(URI.class).forKeys().canonical();

        assertThat(List.of("HTTP://Me@Example.org:080/A%2f?Q#F", "file:///x", "MailTo:A@b", "file:////x", "../A"))
                .map(uri -> text(keys.encode(URI.create(uri))))
                .containsExactly(
                        "'http://Me@example.org:80/A%2F?Q#F'", "'file:/x'", "'mailto:A@b'", "'file:////x'", "'../A'");
        assertThat(text(JsonCodec.of(Links.class)
                        .forKeys()
                        .canonical()
                        .encode(new Links(Map.of(URI.create("HTTP://A"), 1)))))
                .isEqualTo("{'counts':{'http://a':1}}");
    }

    @Test
    void aKeyThatHadOneSpellingKeepsIt() {
        Codec<Settled> keys = JsonCodec.of(Settled.class).forKeys();
        Settled key = new Settled(
                new TreeSet<>(List.of(9, 10)),
                EnumSet.of(DayOfWeek.MONDAY, DayOfWeek.FRIDAY),
                Set.of(9, 10),
                Map.of(9, "", 10, ""),
                List.of("b", "a"),
                new BigDecimal("1.50"));

        assertThat(text(keys.canonical().encode(key))).isEqualTo(text(keys.encode(key)));
    }

    @Test
    void olderJobsValuesAndThoseWhoAskKeepTheGivenOrder() {
        JsonCodec<JsonNode> codec = JsonCodec.of(JsonNode.class);

        assertThat(List.of(
                        codec.forKeys(),
                        codec.canonical(),
                        codec.withUnsortedSets().forKeys().canonical()))
                .map(each -> text(each.encode(tree(List.of("b", "a")))))
                .containsOnly("{'b':1,'a':1}");
        assertThat(codec.forKeys().canonical().keyFormat()).isEqualTo("json");
    }

    @Test
    void aTreeThatIsTooDeepIsStillABadRecord() {
        ArrayNode top = JsonNodeFactory.instance.arrayNode();
        ArrayNode bottom = top;
        for (int depth = 0; depth < 100_000; depth++) {
            bottom = bottom.addArray();
        }

        assertThatThrownBy(
                        () -> JsonCodec.of(JsonNode.class).forKeys().canonical().encode(top))
                .isInstanceOf(BadRecordException.class);
    }

    @Test
    void theCodecsAroundItPassTheCallOn() {
        JsonCodec<JsonNode> json = JsonCodec.of(JsonNode.class);
        Codec<JsonNode> framed = RegistryCodec.json(json, 4);
        Codec<JsonNode> registered = Output.upserts("out", json.in(new MemorySchemaRegistry(), "{}"), json)
                .keyCodec();
        Codec<JsonNode> canonical = registered.canonical();
        ((RemoteSchemaCodec<JsonNode>) registered).requireOutputSchema();

        for (Codec<JsonNode> keys : List.of(framed.forKeys(), OneSchemaKeys.of(framed, 4), registered)) {
            assertThat(keys.canonical().encodeOutput(tree(List.of("b", "a"))))
                    .isEqualTo(keys.encodeOutput(tree(List.of("a", "b"))));
        }
        assertThat(registered.canonical()).isEqualTo(canonical);
    }

    /** The key is built from three names in each of their rotations. */
    private static <T> void assertOneKey(Codec<T> codec, Function<List<String>, T> keyOf, String json) {
        Codec<T> keys = codec.forKeys().canonical();
        List<String> names = new ArrayList<>(List.of("a", "b", "c"));
        for (int turn = 0; turn < names.size(); turn++) {
            Collections.rotate(names, 1);
            byte[] bytes = keys.encode(keyOf.apply(names));
            assertThat(text(bytes)).isEqualTo(json);
            assertThat(keys.encodeOutput(keyOf.apply(names))).isEqualTo(bytes);
            assertThat(keys.encode(keys.decode(bytes, 0, bytes.length))).isEqualTo(bytes);
        }
    }

    private static ObjectNode tree(List<String> names) {
        ObjectNode tree = JsonNodeFactory.instance.objectNode();
        names.forEach(name -> tree.put(name, 1));
        return tree;
    }

    private static <K> LinkedHashMap<K, Integer> mapOf(List<String> names, Function<String, K> keyOf) {
        LinkedHashMap<K, Integer> map = new LinkedHashMap<>();
        names.forEach(name -> map.put(keyOf.apply(name), 1));
        return map;
    }

    private static String text(byte[] json) {
        return new String(json, UTF_8).replace('"', '\'');
    }
}
