package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Notes the names that pass, those that Jackson skips included. It may begin inside an object. */
final class JsonNames extends FittingNumbers {
    /** @param position counts all the names before it, at any depth */
    record Name(String text, int position) {}

    private String[] texts = new String[16];
    private int[] depths = new int[texts.length];
    private int count;
    private int depth;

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

        private OfObject(int start, int ownDepth) {
            this.start = start;
            this.ownDepth = ownDepth;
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

        /** The names in the value of one of its own, at any depth. */
        List<String> inside(Name outer) {
            int end = outer.position() + 1;
            while (end < count && depths[end] > ownDepth) {
                end++;
            }
            return Arrays.asList(texts).subList(outer.position() + 1, end);
        }
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
        JsonToken token = super.nextToken();
        if (token == JsonToken.START_OBJECT) {
            depth++;
        } else if (token == JsonToken.END_OBJECT) {
            depth--;
        } else if (token == JsonToken.FIELD_NAME) {
            note();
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

    private void note() throws IOException {
        if (count == texts.length) {
            texts = Arrays.copyOf(texts, 2 * count);
            depths = Arrays.copyOf(depths, 2 * count);
        }
        texts[count] = currentName();
        depths[count++] = depth;
    }
}
