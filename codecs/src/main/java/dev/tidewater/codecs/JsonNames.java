package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Notes the names that pass, those that Jackson skips included. It begins inside an object. */
final class JsonNames extends JsonParserDelegate {
    /** @param position counts all the names before it, at any depth */
    record Name(String text, int depth, int position) {}

    private final List<Name> seen = new ArrayList<>();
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
                seen.size() - (hasToken(JsonToken.FIELD_NAME) ? 1 : 0),
                depth + (hasToken(JsonToken.END_OBJECT) ? 1 : 0));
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

        List<Name> names() {
            List<Name> own = new ArrayList<>();
            for (int i = start; i < seen.size(); i++) {
                if (seen.get(i).depth() == ownDepth) {
                    own.add(seen.get(i));
                }
            }
            return own;
        }

        /** The names in the value of one of its own, at any depth. */
        List<Name> inside(Name outer) {
            int end = outer.position() + 1;
            while (end < seen.size() && seen.get(end).depth() > ownDepth) {
                end++;
            }
            return seen.subList(outer.position() + 1, end);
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
    public @Nullable JsonToken nextValue() throws IOException {
        JsonToken token = nextToken();
        return token == JsonToken.FIELD_NAME ? nextToken() : token;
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
        seen.add(new Name(currentName(), depth, seen.size()));
    }
}
