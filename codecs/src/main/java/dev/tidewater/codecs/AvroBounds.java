package dev.tidewater.codecs;

import java.io.IOException;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/**
 * Walks a value without building it, to see that it ends where its bytes do. Avro's reader believes the sizes that it is
 * told, so a record of a few bytes could otherwise exhaust the heap or the stack of each worker that took it up in turn.
 */
final class AvroBounds {
    private static final int MAX_DEPTH = 200;
    /** Nulls and empty records take no bytes, so a value may have somewhat more items than that. */
    private static final int SPARE_ITEMS = 1 << 16;

    private final BinaryDecoder in;
    private final int length;
    private final HeapBudget heap;
    private final AvroDefaults defaults;
    private long itemsLeft;

    private AvroBounds(BinaryDecoder in, int length, HeapBudget heap, AvroDefaults defaults) {
        this.defaults = defaults;
        this.heap = heap;
        this.in = in;
        this.length = length;
        this.itemsLeft = (long) length + SPARE_ITEMS;
    }

    static void check(AvroDefaults defaults, byte[] bytes, int offset, int length, HeapBudget heap) throws IOException {
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(bytes, offset, length, null);
        new AvroBounds(in, length, heap, defaults).walk(defaults.written(), 0);
        if (!in.isEnd()) {
            throw new IOException("stray bytes follow the value");
        }
    }

    private void walk(Schema schema, int depth) throws IOException {
        if (depth > MAX_DEPTH) {
            throw new IOException("it is nested more than " + MAX_DEPTH + " deep");
        }
        heap.charge(heapBytesOf(schema.getType()));
        switch (schema.getType()) {
            case NULL -> {}
            case BOOLEAN -> in.skipFixed(1);
            case INT, LONG, ENUM -> in.readLong();
            case FLOAT -> in.skipFixed(Float.BYTES);
            case DOUBLE -> in.skipFixed(Double.BYTES);
            case FIXED -> in.skipFixed(schema.getFixedSize());
            case STRING, BYTES -> skipSized();
            case UNION -> walk(schema.getTypes().get(in.readIndex()), depth);
            case RECORD -> {
                heap.charge(defaults.heapBytesIn(schema));
                for (Schema.Field field : schema.getFields()) {
                    walk(field.schema(), depth + 1);
                }
            }
            case ARRAY -> walkBlocks(false, schema.getElementType(), depth + 1);
            case MAP -> walkBlocks(true, schema.getValueType(), depth + 1);
        }
    }

    private static int heapBytesOf(Schema.Type type) {
        return switch (type) {
            case UNION -> 0;
            case NULL, BOOLEAN -> HeapBudget.REFERENCE_BYTES;
            case INT, LONG, FLOAT, DOUBLE, ENUM -> HeapBudget.NUMBER_BYTES;
            case STRING, BYTES, FIXED -> HeapBudget.TEXT_BYTES;
            case RECORD, ARRAY, MAP -> HeapBudget.OBJECT_BYTES;
        };
    }

    private void walkBlocks(boolean keyed, Schema item, int depth) throws IOException {
        for (long count = in.readArrayStart(); count > 0; count = in.arrayNext()) {
            itemsLeft -= count;
            if (itemsLeft < 0) {
                throw new IOException("it claims " + count + " items in " + length + " bytes");
            }
            for (long i = 0; i < count; i++) {
                if (keyed) {
                    heap.charge(HeapBudget.OBJECT_BYTES);
                    skipSized();
                }
                walk(item, depth);
            }
        }
    }

    private void skipSized() throws IOException {
        long size = in.readLong();
        if (size < 0 || size > length) {
            throw new IOException("it claims a field of " + size + " bytes in " + length);
        }
        in.skipFixed((int) size);
    }
}
