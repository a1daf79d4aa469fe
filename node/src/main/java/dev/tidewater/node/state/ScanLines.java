package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Optional;

/** Turns a page of {@code GET /v1/scan} into JSON lines. It copies each result's bytes, so no number is rounded on the way. */
public final class ScanLines {
    private ScanLines() {}

    /** Returns the cursor of the next page, if there is one. */
    public static Optional<String> write(byte[] page, OutputStream out) throws IOException {
        Optional<String> next = Optional.empty();
        boolean hasResults = false;
        try (JsonParser in = JsonValues.FACTORY.createParser(page)) {
            in.nextToken();
            while (in.nextToken() == JsonToken.FIELD_NAME) {
                String field = in.currentName();
                in.nextToken();
                if (field.equals("results")) {
                    hasResults = true;
                    writeResults(page, in, out);
                } else if (field.equals("next")) {
                    next = Optional.of(in.getText());
                }
                in.skipChildren();
            }
        }
        if (!hasResults) {
            throw new IOException("the answer is not a page of a scan; is it a node's HTTP address?");
        }
        return next;
    }

    private static void writeResults(byte[] page, JsonParser in, OutputStream out) throws IOException {
        while (in.nextToken() == JsonToken.START_OBJECT) {
            int start = (int) in.currentTokenLocation().getByteOffset();
            in.skipChildren();
            int end = (int) in.currentTokenLocation().getByteOffset() + 1;
            byte[] line = Arrays.copyOfRange(page, start, end);
            for (int i = 0; i < line.length; i++) {
                // In JSON a line break can only be white space.
                line[i] = line[i] == '\n' || line[i] == '\r' ? (byte) ' ' : line[i];
            }
            out.write(line);
            out.write('\n');
        }
    }
}
