package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Notes the names that pass, those that Jackson skips included. It may begin inside an object. */
final class JsonNames extends FittingNumbers {
    /** @param position counts all the names before it, at any depth */
    record Name(String text, int position) {}

    private static final JsonFactory EMBEDDED = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    /** Spares records of an ordinary size the reflection. */
    private static final int UNMEASURED_BYTES = 64 << 10;

    private String[] texts = new String[16];
    private int[] depths = new int[texts.length];
    private final HeapBudget heap = HeapBudget.ofAnInput();
    private int count;
    private int depth;

    /** The texts that may be objects, by the position of the name before them. */
    private Map<Integer, String> embeddedJson = Map.of();

    JsonNames(JsonParser parser) throws IOException {
        super(parser);
        if (parser.hasToken(JsonToken.FIELD_NAME)) {
            note();
        }
    }

    /** The object that the parser has just entered. */
    OfObject ofThisObject() {
        return new OfObject(
                count - (hasToken(JsonToken.FIELD_NAME) ? 1 : 0), depth + (hasToken(JsonToken.END_OBJECT) ? 1 : 0));
    }

    /** To be asked before the parser goes on to whatever follows the object. */
    final class OfObject {
        private final int start;
        private final int ownDepth;
        private final long chargedBefore = heap.charged();

        private OfObject(int start, int ownDepth) {
            this.start = start;
            this.ownDepth = ownDepth;
        }

        /** A class may take more heap than its JSON shows. */
        void chargeFor(@Nullable Object value) throws IOException {
            if (value != null && heap.charged() > UNMEASURED_BYTES) {
                heap.charge(Math.max(0, ObjectSizes.of(value) - (heap.charged() - chargedBefore)));
            }
        }

        boolean isWhole() {
            return depth < ownDepth;
        }

        /** The bits of its own names together. */
        long bitsIn(Map<String, Long> bits, Long ofAnyOther) {
            long all = 0;
            for (int i = start; i < count; i++) {
                if (depths[i] == ownDepth) {
                    all |= bits.getOrDefault(texts[i], ofAnyOther);
                }
            }
            return all;
        }

        List<Name> names() {
            List<Name> own = new ArrayList<>();
            for (int i = start; i < count; i++) {
                if (depths[i] == ownDepth) {
                    own.add(new Name(texts[i], i));
                }
            }
            return own;
        }

        /** The names in the value of one of its own, a list for each depth. The value may also be JSON that is sent as text. */
        Collection<List<String>> inside(Name outer) {
            String embedded = embeddedJson.get(outer.position());
            return embedded == null ? namesAfter(outer.position(), ownDepth) : namesIn(embedded);
        }
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
        JsonToken token = super.nextToken();
        if (token != null && !token.isStructEnd()) {
            heap.charge(
                    token.isStructStart()
                            ? HeapBudget.OBJECT_BYTES
                            : token.isNumeric() ? HeapBudget.NUMBER_BYTES : HeapBudget.TEXT_BYTES);
        }
        if (token == JsonToken.START_OBJECT) {
            depth++;
        } else if (token == JsonToken.END_OBJECT) {
            depth--;
        } else if (token == JsonToken.FIELD_NAME) {
            note();
        } else if (token == JsonToken.VALUE_STRING && looksLikeAnObject()) {
            if (embeddedJson.isEmpty()) {
                embeddedJson = new HashMap<>();
            }
            if (count > 0 && depths[count - 1] == depth) {
                embeddedJson.putIfAbsent(count - 1, getText());
            }
        }
        return token;
    }

    @Override
    public JsonParser skipChildren() throws IOException {
        int open = hasToken(JsonToken.START_OBJECT) || hasToken(JsonToken.START_ARRAY) ? 1 : 0;
        while (open > 0) {
            JsonToken token = nextToken();
            if (token == null || token.isStructEnd()) {
                open--;
            } else if (token.isStructStart()) {
                open++;
            }
        }
        return this;
    }

    private boolean looksLikeAnObject() throws IOException {
        return getTextLength() > 0 && getTextCharacters()[getTextOffset()] == '{';
    }

    private Collection<List<String>> namesAfter(int position, int outerDepth) {
        Map<Integer, List<String>> byDepth = new TreeMap<>();
        for (int i = position + 1; i < count && depths[i] > outerDepth; i++) {
            byDepth.computeIfAbsent(depths[i], any -> new ArrayList<>()).add(texts[i]);
        }
        return byDepth.values();
    }

    private static Collection<List<String>> namesIn(String json) {
        try (JsonNames names = new JsonNames(EMBEDDED.createParser(json))) {
            names.nextToken();
            names.skipChildren();
            return names.namesAfter(-1, 0);
        } catch (IOException e) {
            // It is only text.
            return List.of();
        }
    }

    private void note() throws IOException {
        if (count == texts.length) {
            texts = Arrays.copyOf(texts, 2 * count);
            depths = Arrays.copyOf(depths, 2 * count);
        }
        texts[count] = currentName();
        depths[count++] = depth;
    }
}
