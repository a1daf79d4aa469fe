package dev.tidewater.engine.fuzz;

import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import dev.tidewater.engine.wire.WireFormat;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** An input is a message, a journal record or a control record, less its checksum. It is tried as all three. */
class WireFormatFuzzIT extends FuzzTarget {
    @Override
    protected List<byte[]> seeds() {
        return Stream.of(
                        specimens(Message.FORMAT, Message.class, 200),
                        specimens(JournalRecord.FORMAT, JournalRecord.class, 20),
                        specimens(ControlRecord.FORMAT, ControlRecord.class, 80))
                .flatMap(seeds -> seeds)
                .toList();
    }

    @Override
    protected boolean decode(byte[] input) {
        CRC32C checksum = new CRC32C();
        checksum.update(input);
        byte[] sealed = new ByteWriter(input.length + Integer.BYTES)
                .write(input)
                .writeInt((int) checksum.getValue())
                .toArray();
        decodeAs(Message.FORMAT, input);
        return decodeAs(Message.FORMAT, sealed)
                | decodeAs(JournalRecord.FORMAT, sealed)
                | decodeAs(ControlRecord.FORMAT, sealed);
    }

    private static <T> boolean decodeAs(WireFormat<T> format, byte[] bytes) {
        T value;
        try {
            value = format.decode(bytes);
        } catch (MalformedException e) {
            return false;
        }
        byte[] encoded = format.encode(value);
        if (!Arrays.equals(encoded, format.encode(format.decode(encoded)))) {
            throw new AssertionError(value + " changes when it is passed on");
        }
        return true;
    }

    private static <T> Stream<byte[]> specimens(WireFormat<T> format, Class<T> type, int count) {
        Specimens specimens = new Specimens();
        return Stream.generate(() -> format.encode(type.cast(specimens.of(type))))
                .limit(count)
                .map(bytes -> Arrays.copyOf(bytes, bytes.length - Integer.BYTES));
    }
}
