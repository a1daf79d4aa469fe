package dev.tidewater.node.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Passes JSON in UTF-8 on, with the control characters U+0080 to U+009F escaped. JSON allows them as they are, but a terminal obeys
 * them, and senders choose the keys. They can only occur in strings, so the JSON means the same afterwards.
 */
final class TerminalSafeJson extends OutputStream {
    /** In UTF-8, each of them is this byte followed by its own number. */
    private static final byte LEAD = (byte) 0xC2;

    private static final int LAST_CONTROL = 0x9F;

    private final OutputStream out;
    private boolean isLeadHeldBack;

    TerminalSafeJson(OutputStream out) {
        this.out = out;
    }

    /** Unlike {@code System.out}, it says when its reader has gone or its disk is full. */
    static OutputStream standardOutput() {
        return new TerminalSafeJson(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
    }

    static byte[] of(byte[] json) {
        ByteArrayOutputStream safe = new ByteArrayOutputStream(json.length);
        try (OutputStream filter = new TerminalSafeJson(safe)) {
            filter.write(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return safe.toByteArray();
    }

    @Override
    public void write(int single) throws IOException {
        write(new byte[] {(byte) single});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        int unwritten = offset;
        for (int i = offset; i < offset + length; i++) {
            if (isLeadHeldBack) {
                writeAfterLead(bytes[i]);
                unwritten = i + 1;
            } else if (bytes[i] == LEAD) {
                out.write(bytes, unwritten, i - unwritten);
                isLeadHeldBack = true;
                unwritten = i + 1;
            }
        }
        out.write(bytes, unwritten, offset + length - unwritten);
    }

    private void writeAfterLead(byte second) throws IOException {
        int character = Byte.toUnsignedInt(second);
        out.write(
                character <= LAST_CONTROL
                        ? "\\u%04X".formatted(character).getBytes(US_ASCII)
                        : new byte[] {LEAD, second});
        isLeadHeldBack = false;
    }

    @Override
    public void flush() throws IOException {
        out.flush();
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
