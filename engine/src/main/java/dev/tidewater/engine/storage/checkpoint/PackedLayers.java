package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import dev.tidewater.engine.wire.Packed;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;

/**
 * An immutable list of layers that is stored and sent in about 22 bytes a layer, where numbered fields take 80. Every restatement and
 * heartbeat has a worker's lists, and one record of the control log has the whole job's. Its bytes are made once, however often it is sent.
 *
 * <pre>
 * layer = flags, name, [id], size, root size, cells, deletions, the file's slice, [the layer's slice]
 * name  = text | [instance, if it is not the last one's], term, number
 * id    = text | no text, flags, name
 * instance = text | no text, its index among the earlier ones
 * </pre>
 */
public final class PackedLayers extends AbstractList<SstView> implements Packed.Form, RandomAccess {
    /** By the two lowest bits of the flags. */
    private static final List<ColumnFamily> FAMILIES =
            List.of(ColumnFamily.VALUES, ColumnFamily.ENTRIES, ColumnFamily.WORKING_SET);

    private static final int FAMILY_BITS = 3;
    private static final int NARROWED = 4;
    private static final int COPIED = 8;
    private static final int NAME_IN_PARTS = 16;
    private static final int SCATTERED = 32;
    private static final int NEW_INSTANCE = 64;
    private static final int UNKNOWN = 128;

    private final List<SstView> layers;
    private final byte[] bytes;

    public PackedLayers(byte[] bytes) {
        this(new Reader(bytes).readAll(), bytes);
    }

    private PackedLayers(List<SstView> layers, byte[] bytes) {
        this.layers = layers;
        this.bytes = bytes;
    }

    /** Only for a job that has the feature. */
    public static List<SstView> of(List<SstView> layers) {
        if (layers instanceof PackedLayers) {
            return layers;
        }
        Writer writer = new Writer();
        layers.forEach(writer::write);
        return new PackedLayers(List.copyOf(layers), writer.out.toArray());
    }

    /** An immutable copy, which is packed if the list that it was derived from is. */
    public static List<SstView> like(List<SstView> origin, List<SstView> layers) {
        return origin instanceof PackedLayers ? of(layers) : List.copyOf(layers);
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public SstView get(int index) {
        return layers.get(index);
    }

    @Override
    public int size() {
        return layers.size();
    }

    private static final class Writer {
        final ByteWriter out = new ByteWriter(256);
        private final Map<String, Integer> indexes = new HashMap<>();
        private String instance = "";

        void write(SstView layer) {
            SstFile file = layer.run();
            int flagsAt = out.size();
            out.writeByte(0);
            int flags = FAMILIES.indexOf(file.family()) | writeName(file.name());
            if (file.writtenAs().isPresent()) {
                flags |= COPIED;
                writeId(file.id());
            }
            out.writeVarLong(file.size())
                    .writeVarLong(file.rootSize())
                    .writeVarLong(file.cells())
                    .writeVarLong(file.deletions());
            writeSlice(file.slice());
            if (!layer.slice().equals(file.slice())) {
                flags |= NARROWED;
                writeSlice(layer.slice());
            }
            out.array()[flagsAt] = (byte) flags;
        }

        private void writeId(String id) {
            boolean isInParts = SstName.parse(id).isPresent();
            writeText(isInParts ? "" : id);
            if (isInParts) {
                int flagsAt = out.size();
                out.writeByte(0);
                int flags = writeName(id);
                out.array()[flagsAt] = (byte) flags;
            }
        }

        /** Returns its flags. */
        private int writeName(String name) {
            SstName parts = SstName.parse(name).orElse(null);
            boolean isScattered = parts != null && name.equals(parts.scattered());
            if (parts == null || !(isScattered || name.equals(parts.toString()))) {
                writeText(name);
                return 0;
            }
            int flags = NAME_IN_PARTS | (isScattered ? SCATTERED : 0);
            if (!parts.instance().equals(instance)) {
                flags |= NEW_INSTANCE;
                instance = parts.instance();
                writeInstance();
            }
            out.writeVarLong(parts.writer().number()).writeVarLong(parts.number());
            return flags;
        }

        private void writeInstance() {
            Integer index = indexes.putIfAbsent(instance, indexes.size());
            writeText(index == null ? instance : "");
            if (index != null) {
                out.writeVarLong(index);
            }
        }

        /** A bound on the grid ends in many zero bits, so it is short backwards. */
        private void writeSlice(Slice slice) {
            out.writeVarLong(Integer.toUnsignedLong(Integer.reverse(slice.from())));
            out.writeVarLong(Integer.toUnsignedLong(Integer.reverse(slice.until())));
        }

        private void writeText(String text) {
            out.writeSized(text.getBytes(StandardCharsets.UTF_8));
        }
    }

    private static final class Reader {
        private final ByteReader in;
        private final List<String> instances = new ArrayList<>();
        private String instance = "";

        Reader(byte[] bytes) {
            this.in = new ByteReader(bytes);
        }

        List<SstView> readAll() {
            List<SstView> layers = new ArrayList<>();
            while (in.remaining() > 0) {
                layers.add(read(in.readByte()));
            }
            return layers;
        }

        private SstView read(int flags) {
            if ((flags & UNKNOWN) != 0 || (flags & FAMILY_BITS) >= FAMILIES.size()) {
                throw new MalformedException("a layer has the unknown flags " + flags);
            }
            String name = readName(flags);
            Optional<String> writtenAs = (flags & COPIED) == 0 ? Optional.empty() : Optional.of(readId());
            long size = in.readVarLong();
            int rootSize = in.readVarInt();
            long cells = in.readVarLong();
            long deletions = in.readVarLong();
            ColumnFamily family = FAMILIES.get(flags & FAMILY_BITS);
            SstFile file = new SstFile(name, size, rootSize, readSlice(), family, cells, deletions, writtenAs);
            return new SstView(file, (flags & NARROWED) == 0 ? file.slice() : readSlice());
        }

        private String readName(int flags) {
            if ((flags & NAME_IN_PARTS) == 0) {
                return readText();
            }
            if ((flags & NEW_INSTANCE) != 0) {
                instance = readInstance();
            }
            SstName parts = new SstName(instance, new Term(in.readVarLong()), in.readVarLong());
            return (flags & SCATTERED) == 0 ? parts.toString() : parts.scattered();
        }

        private String readId() {
            String text = readText();
            return text.isEmpty() ? readName(in.readByte()) : text;
        }

        private String readInstance() {
            String text = readText();
            if (!text.isEmpty()) {
                instances.add(text);
                return text;
            }
            int index = in.readVarInt();
            if (index >= instances.size()) {
                throw new MalformedException("a layer names the unknown instance " + index);
            }
            return instances.get(index);
        }

        private Slice readSlice() {
            return new Slice(Integer.reverse((int) in.readVarLong()), Integer.reverse((int) in.readVarLong()));
        }

        private String readText() {
            return new String(in.readSized(), StandardCharsets.UTF_8);
        }
    }
}
