package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import dev.tidewater.engine.wire.WireType;
import java.util.function.BiConsumer;

/**
 * Rewrites a manifest of Tidewater 0.1, whose fields were known only by position, as numbered fields. It is frozen: it
 * names no record of today's, so no change to one can alter what it reads. Each field's number is its position in 0.1,
 * counted from 1. Fields that were added later come out absent, and so have their defaults.
 */
final class ManifestV1 {
    static final int VERSION = 1;

    /** Copies one value from the old layout to the new. */
    private record Part(WireType type, boolean isOptional, BiConsumer<ByteReader, ByteWriter> copier) {}

    private static final Part NUMBER =
            new Part(WireType.VARINT, false, (in, out) -> out.writeVarLong(in.readVarLong()));
    private static final Part TEXT = new Part(WireType.BYTES, false, (in, out) -> out.writeSized(in.readSized()));

    /** Was the ordinal. The constants of 0.1 were numbered from 1 in the same order. */
    private static final Part ENUM = new Part(WireType.VARINT, false, (in, out) -> out.writeVarLong(in.readByte() + 1));

    // stage, topic, isInternal, partitions
    private static final Part INPUT = record(TEXT, TEXT, NUMBER, NUMBER);
    // written, older
    private static final Part FORMATS = record(TEXT, list(TEXT));
    // name, kind, keyFormat, values
    private static final Part STATE = record(TEXT, ENUM, TEXT, FORMATS);
    // name, wiring, keyFormat, records, states
    private static final Part STAGE = record(TEXT, TEXT, TEXT, optional(FORMATS), list(STATE));
    // stages, abandoned
    private static final Part SCHEMA = record(list(STAGE), list(TEXT));
    // from, until
    private static final Part SLICE = record(NUMBER, NUMBER);
    // partition, slice
    private static final Part RANGE = record(NUMBER, SLICE);
    // slice, offset, watermark
    private static final Part LEAD = record(SLICE, NUMBER, NUMBER);
    // name, size, rootSize, slice, family
    private static final Part RUN = record(TEXT, NUMBER, NUMBER, SLICE, ENUM);
    // run, slice
    private static final Part LAYER = record(RUN, SLICE);
    // term, epoch, slice, journal, seekOffset, firstCommit, lastCommit
    private static final Part SPAN = record(NUMBER, NUMBER, SLICE, NUMBER, NUMBER, NUMBER, NUMBER);
    // epoch, range, offset, watermark, leads, layers, spans
    private static final Part CHECKPOINT = record(NUMBER, RANGE, NUMBER, NUMBER, list(LEAD), list(LAYER), list(SPAN));
    // id, job, label, takenMillis, inputs, writers, parts
    private static final Part MANIFEST = record(TEXT, TEXT, TEXT, NUMBER, list(INPUT), list(SCHEMA), list(CHECKPOINT));

    private ManifestV1() {}

    static void upgrade(ByteReader in, ByteWriter out) {
        MANIFEST.copier().accept(in, out);
    }

    private static Part optional(Part part) {
        return new Part(part.type(), true, part.copier());
    }

    private static Part list(Part element) {
        return new Part(WireType.LIST, false, (in, out) -> {
            int size = in.readVarInt();
            if (size > in.remaining()) {
                throw new MalformedException("a list of " + size + " cannot fit in " + in.remaining() + " bytes");
            }
            out.writeVarLong(element.type().tag(size));
            for (int i = 0; i < size; i++) {
                element.copier().accept(in, out);
            }
        });
    }

    private static Part record(Part... fields) {
        return new Part(WireType.RECORD, false, (in, out) -> {
            for (int i = 0; i < fields.length; i++) {
                if (!fields[i].isOptional() || in.readByte() != 0) {
                    fields[i]
                            .copier()
                            .accept(in, out.writeVarLong(fields[i].type().tag(i + 1)));
                }
            }
            out.writeByte(WireType.END);
        });
    }
}
