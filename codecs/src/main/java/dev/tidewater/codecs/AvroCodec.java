package dev.tidewater.codecs;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.apache.avro.SchemaCompatibility;
import org.apache.avro.SchemaNormalization;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificRecord;
import org.apache.avro.util.ClassSecurityValidator;

/**
 * An Avro record in the binary encoding. Needs {@code avro} 1.12.2 or later. Its text is read as {@code String}.
 *
 * <p>Such bytes can be read only with the schema that wrote them. They are bare unless {@link #fingerprinted} or
 * {@link #registered} puts a header in front that names it, which is what lets a schema change.
 */
public final class AvroCodec<T> implements Codec<T> {
    private record Version<T>(Schema schema, DatumReader<T> reader, AvroDefaults defaults, boolean isOwn) {}

    private final GenericData model;
    private final Schema schema;
    private final DatumWriter<T> writer;
    private final byte[] header;
    private final boolean sortsMaps;
    private final boolean acceptsLosses;
    private final Map<ByteBuffer, Version<T>> versions = new HashMap<>();
    private final Map<ByteBuffer, RegistryFormat.Reader<T>> inputReaders = new HashMap<>();

    private AvroCodec(GenericData model, Schema schema, byte[] header, boolean sortsMaps, boolean acceptsLosses) {
        this.acceptsLosses = acceptsLosses;
        this.model = model;
        this.schema = schema;
        this.sortsMaps = sortsMaps;
        this.writer = sortsMaps ? AvroMaps.sortingWriter(model, schema) : plainWriter(model, schema);
        this.header = header;
        Version<T> own = versionOf(schema);
        versions.put(ByteBuffer.wrap(header), own);
        inputReaders.put(ByteBuffer.wrap(header), inputReaderOf(own));
    }

    public static AvroCodec<GenericRecord> of(Schema schema) {
        return new AvroCodec<>(GenericData.get(), schema, new byte[0], AvroMaps.areIn(schema), false);
    }

    /** For a class that Avro's compiler has generated. Avro is told to trust it and the types that it is made of. */
    public static <T extends SpecificRecord> AvroCodec<T> of(Class<T> type) {
        SpecificData model = SpecificData.getForClass(type);
        Schema schema = model.getSchema(type);
        trust(schema);
        return new AvroCodec<>(model, schema, new byte[0], AvroMaps.areIn(schema), false);
    }

    /** Avro's single-object encoding. It also reads what the other schemas wrote, so it is the one to keep state in. */
    public AvroCodec<T> fingerprinted(Schema... others) {
        AvroCodec<T> codec = new AvroCodec<>(model, schema, fingerprintHeader(schema), sortsMaps, acceptsLosses);
        for (Schema other : others) {
            codec.accept(fingerprintHeader(other), other);
        }
        return codec;
    }

    /** The framing of schema registries: a zero byte and a schema's id. No registry is asked, so name the ids here. */
    public AvroCodec<T> registered(int id, Map<Integer, Schema> others) {
        AvroCodec<T> codec = new AvroCodec<>(model, schema, RegistryFraming.headerOf(id), sortsMaps, acceptsLosses);
        others.forEach((otherId, other) -> codec.accept(RegistryFraming.headerOf(otherId), other));
        return codec;
    }

    /**
     * Reads whatever a registry's schemas wrote that this one can resolve, and registers this one for an output. State and internal topics keep
     * this codec's form, which is {@link #fingerprinted} if it was bare. A key may lose a field only if one of the other schemas that were named has it.
     */
    public SchemaRegistryCodec<T> in(SchemaRegistry registry) {
        AvroCodec<T> bare = new AvroCodec<>(model, schema, new byte[0], sortsMaps, acceptsLosses);
        Set<List<String>> ignored = versions.values().stream()
                .filter(version -> !version.isOwn())
                .flatMap(version -> AvroResolutions.skippedFields(version.schema(), schema, model).stream())
                .collect(Collectors.toSet());
        return new SchemaRegistryCodec<>(
                header.length == 0 ? fingerprinted() : this, new AvroInRegistry<>(bare, schema, ignored), registry);
    }

    // Keeps stored keys with a map in them reachable. Off by default, since equal keys can then have different bytes.
    // Turn it on when an upgrade is refused with its name, or the keys of an output must keep their bytes. No gain
    // was measured. See journal/bugs/bug-V9-answers-and-encodings.md.
    /**
     * Writes each map in its own order, as earlier releases did, so equal values may give different bytes. It is only for keys
     * with a map in them that such a release has stored.
     */
    public AvroCodec<T> withUnsortedMaps() {
        return withSettings(false, acceptsLosses);
    }

    // Lets stored values change as Avro resolves them. Off by default, since they change for good and in silence. Turn
    // it on when an upgrade is refused with its name and that change is meant, or was made under an earlier release. No
    // gain was measured. See journal/bugs/bug-TK10-avro-resolutions.md.
    /** Lets an upgrade read stored values with a loss: a {@code long} as a {@code float}, or a removed symbol as its enum's default. */
    public AvroCodec<T> withLossyUpgrades() {
        return withSettings(sortsMaps, true);
    }

    private AvroCodec<T> withSettings(boolean sorts, boolean isLossy) {
        AvroCodec<T> codec = new AvroCodec<>(model, schema, header, sorts, isLossy);
        codec.versions.putAll(versions);
        codec.inputReaders.putAll(inputReaders);
        return codec;
    }

    /** A map may come in any order, and maps and arrays in blocks of any size. */
    @Override
    public boolean hasSeveralSpellings() {
        return AvroMaps.orArraysAreIn(schema);
    }

    @Override
    public boolean readsSeveralSchemas() {
        return versions.size() > 1;
    }

    @Override
    public String format() {
        return formatOf(header, schema);
    }

    @Override
    public String keyFormat() {
        return sortsMaps ? format() + "/sorted-maps" : format();
    }

    /** One that it reads with a loss is marked, so that it matches nothing stored and a refusal can say why. Inputs may still have it. */
    @Override
    public Set<String> olderFormats() {
        return versions.entrySet().stream()
                .map(version ->
                        formatOf(version.getKey().array(), version.getValue().schema())
                                + (acceptsLosses
                                                || !AvroResolutions.changeValues(
                                                        version.getValue().schema(), schema, model)
                                        ? ""
                                        : "/lossy"))
                .filter(format -> !format.equals(format()))
                .collect(Collectors.toSet());
    }

    @Override
    public String describeFields() {
        return AvroFields.describe(schema);
    }

    /** Half a surrogate pair makes a bad record. Avro writes a question mark for it, which would make one key of two. */
    @Override
    public byte[] encode(T value) {
        return encode(value, true);
    }

    @Override
    public byte[] encodeOutput(T value) {
        return encode(value, false);
    }

    private byte[] encode(T value, boolean checksText) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.writeBytes(header);
        try {
            writer.write(value, EncoderFactory.get().directBinaryEncoder(out, null));
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot write a " + schema.getFullName() + " as Avro", e);
        }
        byte[] bytes = out.toByteArray();
        try {
            AvroBounds.check(
                    AvroDefaults.none(schema),
                    bytes,
                    header.length,
                    bytes.length - header.length,
                    HeapBudget.unlimited());
        } catch (IOException e) {
            throw bad("it could not be read again, since " + e.getMessage());
        }
        new AvroLosses(model, checksText).requireNone(schema, value);
        return bytes;
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        Version<T> version = byHeader(versions, bytes, offset, length);
        return decode(version, bytes, offset + header.length, length - header.length, HeapBudget.unlimited());
    }

    /** A record waits if its schema has a field in another unit than this one's. */
    @Override
    public T decodeInput(byte[] bytes, int offset, int length) {
        return byHeader(inputReaders, bytes, offset, length)
                .read(bytes, offset + header.length, length - header.length);
    }

    private <V> V byHeader(Map<ByteBuffer, V> known, byte[] bytes, int offset, int length) {
        V found = known.get(ByteBuffer.wrap(bytes, offset, Math.min(length, header.length)));
        if (found == null) {
            throw RegistryFraming.refusalOf(bytes, offset, length, known.keySet());
        }
        return found;
    }

    /**
     * For an input's bare bytes, however their schema was found.
     *
     * @throws IllegalArgumentException if this schema cannot read them, or would give a wrong value
     */
    RegistryFormat.Reader<T> readerOf(Schema sent) {
        Schema written = AvroRenames.undoneIn(sent, schema);
        List<String> objections = incompatibilitiesWith(written).stream()
                .map(each -> each.getType() + " (" + each.getMessage() + ")")
                .toList();
        if (!objections.isEmpty()) {
            throw new IllegalArgumentException("Avro finds " + String.join(", ", objections));
        }
        AvroResolutions.misreading(written, schema, model).ifPresent(why -> {
            throw new IllegalArgumentException(why);
        });
        return inputReaderOf(versionOf(written));
    }

    private RegistryFormat.Reader<T> inputReaderOf(Version<T> version) {
        return (bytes, offset, length) -> decode(version, bytes, offset, length, HeapBudget.ofAnInput());
    }

    private T decode(Version<T> version, byte[] bytes, int headerEnd, int bodyLength, HeapBudget heap) {
        try {
            AvroBounds.check(version.defaults(), bytes, headerEnd, bodyLength, heap);
        } catch (IOException | RuntimeException e) {
            throw bad(e.toString());
        }
        try {
            // Where Avro knows how many bytes are left, it expects some even for the defaults in an array's items.
            Decoder in = version.isOwn()
                    ? DecoderFactory.get().binaryDecoder(bytes, headerEnd, bodyLength, null)
                    : DecoderFactory.get()
                            .directBinaryDecoder(new ByteArrayInputStream(bytes, headerEnd, bodyLength), null);
            T value = version.reader().read(null, in);
            return AvroStrings.inDecoded(schema, value);
        } catch (SecurityException e) {
            // Avro does not trust a class that the schema names, which is no fault of this record.
            throw e;
        } catch (IOException | RuntimeException e) {
            throw bad(e.toString());
        }
    }

    private void accept(byte[] itsHeader, Schema written) {
        List<SchemaCompatibility.Incompatibility> objections = incompatibilitiesWith(written);
        if (!objections.isEmpty()) {
            throw new IllegalArgumentException(
                    schema.getFullName() + " cannot read what " + written + " wrote: " + objections);
        }
        ByteBuffer name = ByteBuffer.wrap(itsHeader);
        versions.putIfAbsent(name, versionOf(written));
        try {
            inputReaders.putIfAbsent(name, readerOf(written));
        } catch (IllegalArgumentException e) {
            // A fingerprint leaves units out. If two schemas share one, none of its records has a certain value.
            String why = e.getMessage()
                    + (inputReaders.containsKey(name)
                            ? " (both have this header, so name only the one that is sent)"
                            : "");
            inputReaders.put(name, (bytes, offset, length) -> {
                throw RegistryFraming.unreadable(itsHeader, why);
            });
        }
    }

    private List<SchemaCompatibility.Incompatibility> incompatibilitiesWith(Schema written) {
        return SchemaCompatibility.checkReaderWriterCompatibility(schema, written)
                .getResult()
                .getIncompatibilities();
    }

    @SuppressWarnings("unchecked")
    private Version<T> versionOf(Schema written) {
        boolean isOwn = written.equals(schema);
        return new Version<T>(
                written,
                model.createDatumReader(written, schema),
                isOwn ? AvroDefaults.none(written) : AvroDefaults.of(written, schema, model),
                isOwn);
    }

    @SuppressWarnings("unchecked")
    private static <T> DatumWriter<T> plainWriter(GenericData model, Schema schema) {
        return model.createDatumWriter(schema);
    }

    private BadRecordException bad(String why) {
        return new BadRecordException("not a valid " + schema.getName() + " in Avro: " + why);
    }

    private static synchronized void trust(Schema schema) {
        Set<String> names = new HashSet<>();
        collectClassNames(schema, names);
        ClassSecurityValidator.Builder trusted = ClassSecurityValidator.builder();
        names.forEach(trusted::add);
        ClassSecurityValidator.setGlobal(
                ClassSecurityValidator.composite(ClassSecurityValidator.getGlobal(), trusted.build()));
    }

    private static void collectClassNames(Schema schema, Set<String> names) {
        switch (schema.getType()) {
            case RECORD -> {
                if (names.add(SpecificData.getClassName(schema))) {
                    schema.getFields().forEach(field -> collectClassNames(field.schema(), names));
                }
            }
            case ENUM, FIXED -> names.add(SpecificData.getClassName(schema));
            case ARRAY -> collectClassNames(schema.getElementType(), names);
            case MAP -> collectClassNames(schema.getValueType(), names);
            case UNION -> schema.getTypes().forEach(branch -> collectClassNames(branch, names));
            default -> {}
        }
    }

    private static String formatOf(byte[] header, Schema schema) {
        return "avro/%016x/%s"
                .formatted(
                        SchemaNormalization.parsingFingerprint64(schema),
                        header.length == 0 ? "bare" : HexFormat.of().formatHex(header));
    }

    private static byte[] fingerprintHeader(Schema schema) {
        return ByteBuffer.allocate(2 + Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(new byte[] {(byte) 0xC3, 1})
                .putLong(SchemaNormalization.parsingFingerprint64(schema))
                .array();
    }
}
