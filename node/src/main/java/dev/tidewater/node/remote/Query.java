package dev.tidewater.node.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The end of a URL: empty, or a question mark and escaped parameters. */
public final class Query {
    private final StringJoiner text = new StringJoiner("&", "?", "").setEmptyValue("");

    /** A null value is left out. */
    public Query with(String name, @Nullable Object value) {
        if (value != null) {
            text.add(name + "=" + URLEncoder.encode(value.toString(), UTF_8));
        }
        return this;
    }

    @Override
    public String toString() {
        return text.toString();
    }
}
