package dev.tidewater.codecs;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** Avro heeds only a reader's aliases, so a field that its sender has renamed would be read as its default. */
final class AvroRenames {
    private record Rename(Schema.Field written, Schema.Field read) {
        boolean isDeclared() {
            return written.aliases().contains(read.name());
        }

        boolean isOfSpelling() {
            return MisplacedFields.letters(written.name()).equals(MisplacedFields.letters(read.name()));
        }
    }

    private final Set<List<String>> seenRecords = new HashSet<>();
    private final List<Rename> found = new ArrayList<>();

    private AvroRenames(Schema written, Schema reader) {
        walk(written, reader);
    }

    /** The written schema, with the reader's names for the fields that have those as aliases. */
    static Schema undoneIn(Schema written, Schema reader) {
        Schema aliased = AvroResolutions.lenientParser().parse(reader.toString());
        List<Rename> declared = new AvroRenames(written, aliased)
                .found.stream().filter(Rename::isDeclared).toList();
        declared.forEach(rename -> rename.read().addAlias(rename.written().name()));
        return declared.isEmpty() ? written : Schema.applyAliases(written, aliased);
    }

    /** The fields that look renamed, although neither side says so. */
    static Stream<String> doubts(Schema written, Schema reader) {
        return new AvroRenames(written, reader)
                .found.stream()
                        .map(rename -> "it has the field '%s', which the job's '%s' does not list in its \"aliases\""
                                .formatted(
                                        rename.written().name(), rename.read().name()));
    }

    private void walk(Schema written, Schema read) {
        if (written.isUnion()) {
            written.getTypes().forEach(branch -> walk(branch, read));
        } else if (read.isUnion()) {
            read.getTypes().forEach(branch -> walk(written, branch));
        } else if (written.getType() == read.getType()) {
            switch (read.getType()) {
                case ARRAY -> walk(written.getElementType(), read.getElementType());
                case MAP -> walk(written.getValueType(), read.getValueType());
                case RECORD -> walkRecord(written, read);
                default -> {}
            }
        }
    }

    private void walkRecord(Schema written, Schema read) {
        boolean isSameRecord =
                written.getName().equals(read.getName()) || read.getAliases().contains(written.getFullName());
        if (!isSameRecord || !seenRecords.add(List.of(written.getFullName(), read.getFullName()))) {
            return;
        }
        List<Schema.Field> skipped = new ArrayList<>(written.getFields());
        List<Schema.Field> defaulted = new ArrayList<>();
        for (Schema.Field field : read.getFields()) {
            Optional<Schema.Field> source = skipped.stream()
                    .filter(each ->
                            each.name().equals(field.name()) || field.aliases().contains(each.name()))
                    .findFirst();
            if (source.isPresent()) {
                skipped.remove(source.get());
                walk(source.get().schema(), field.schema());
            } else {
                defaulted.add(field);
            }
        }
        for (Schema.Field field : defaulted) {
            for (Schema.Field source : skipped) {
                Rename rename = new Rename(source, field);
                if (rename.isDeclared() || rename.isOfSpelling()) {
                    found.add(rename);
                    walk(source.schema(), field.schema());
                }
            }
        }
    }
}
