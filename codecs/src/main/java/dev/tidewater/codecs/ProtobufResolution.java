package dev.tidewater.codecs;

import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumValueDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import dev.tidewater.codecs.ProtoMessages.Declared;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Pairs each field of the job's message with the sender's of that number. Where that is not known, it is taken to be the job's. */
final class ProtobufResolution {
    /**
     * @param isDeclared whether the sender's schema gives its type
     * @param within the fields of the job's message in it, by their numbers
     * @param rivals the indexes of the other fields of its {@code oneof} that the sender can set together with it
     * @param hasOtherDefault whether the sender means another value than the job by leaving it out
     */
    record Field(
            FieldDescriptor read,
            FieldDescriptor.Type written,
            boolean isDeclared,
            boolean isWrittenRepeated,
            Map<Integer, Field> within,
            BitSet rivals,
            boolean hasOtherDefault) {
        /** An edition may write a message as a group, and its schema still calls that a message. */
        Field asDelimited() {
            return isDeclared && written == FieldDescriptor.Type.MESSAGE
                    ? new Field(
                            read, FieldDescriptor.Type.GROUP, true, isWrittenRepeated, within, rivals, hasOtherDefault)
                    : this;
        }
    }

    private record Pair(Descriptor read, Optional<String> written) {}

    private final ProtoMessages sender;
    private final Map<Pair, Map<Integer, Field>> resolved = new HashMap<>();
    private final Map<Integer, Field> fields;
    private boolean isIdentity = true;
    private @Nullable String renumbering;

    ProtobufResolution(Descriptor read, ProtoMessages sender, Optional<Declared> written) {
        this.sender = sender;
        this.fields = resolve(read, written);
    }

    /** For bytes with no schema. A message of the lite runtime has no fields to tell of. */
    static Map<Integer, Field> ofItsOwn(MessageLite empty) {
        ProtoMessages none = new ProtoMessages(new SchemaText(SchemaRegistry.Type.PROTOBUF, ""));
        return empty instanceof Message message
                ? new ProtobufResolution(message.getDescriptorForType(), none, Optional.empty()).fields()
                : Map.of();
    }

    /** @throws IllegalArgumentException if the sender has given one of the job's fields another number */
    Map<Integer, Field> fields() {
        if (renumbering != null) {
            throw new IllegalArgumentException(renumbering);
        }
        return fields;
    }

    /** Whether both have the same numbers with the same types, at every depth. */
    boolean isIdentity() {
        return isIdentity && renumbering == null;
    }

    private Map<Integer, Field> resolve(Descriptor read, Optional<Declared> written) {
        Map<Integer, Field> byNumber = new HashMap<>();
        Map<Integer, Field> begun = resolved.putIfAbsent(new Pair(read, written.map(Declared::fullName)), byNumber);
        if (begun != null) {
            return begun;
        }
        for (FieldDescriptor field : read.getFields()) {
            Optional<FieldDescriptorProto> theirs = written.flatMap(owner -> owner.field(field.getNumber()));
            Optional<FieldDescriptor.Type> declared = theirs.flatMap(it -> sender.typeOf(it, written.get()));
            FieldDescriptor.Type type = declared.orElse(field.getType());
            boolean isRepeated = theirs.map(it -> it.getLabel() == FieldDescriptorProto.Label.LABEL_REPEATED)
                    .orElse(field.isRepeated());
            Map<Integer, Field> within = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                    ? resolve(field.getMessageType(), theirs.flatMap(it -> sender.messageOf(it, written.get())))
                    : Map.of();
            byNumber.put(
                    field.getNumber(),
                    new Field(
                            field,
                            type,
                            declared.isPresent(),
                            isRepeated,
                            within,
                            rivalsOf(field, written),
                            theirs.filter(it -> ProtoDefaults.differ(field, it, written.get(), sender))
                                    .isPresent()));
            if (written.isPresent()) {
                isIdentity &= theirs.isPresent() && type == field.getType() && isRepeated == field.isRepeated();
                if (field.getType() == FieldDescriptor.Type.ENUM) {
                    theirs.flatMap(it -> sender.enumOf(it, written.get()))
                            .ifPresent(it -> noteRenumbering(field.getEnumType(), it));
                }
                if (theirs.filter(it -> isSameOrRetired(it.getName(), field.getName()))
                        .isEmpty()) {
                    noteRenumbering(field, written.get());
                }
            }
        }
        written.ifPresent(owner -> isIdentity &= owner.message().getFieldCount() == byNumber.size());
        return byNumber;
    }

    /** A sender may keep a field as {@code old_amount} beside a new {@code amount}. */
    private static boolean isSameOrRetired(String theirs, String own) {
        return lettersOf(theirs)
                .matches("%1$s?%2$s%1$s?".formatted("(old|legacy|deprecated|obsolete|v1)", lettersOf(own)));
    }

    /** {@code net_value} and {@code netValue} are one name. */
    private static String lettersOf(String name) {
        return name.replace("_", "").toLowerCase(Locale.ROOT);
    }

    /** The job's constants that one of the sender's may stand for. Either may begin with the name of its enum. */
    private static List<EnumValueDescriptor> namesakesOf(String constant, String itsEnum, EnumDescriptor read) {
        EnumValueDescriptor exact = read.findValueByName(constant);
        if (exact != null) {
            return List.of(exact);
        }
        return read.getValues().stream()
                .filter(own -> !Collections.disjoint(
                        spellingsOf(own.getName(), read.getName()), spellingsOf(constant, itsEnum)))
                .toList();
    }

    private static List<String> spellingsOf(String constant, String itsEnum) {
        String letters = lettersOf(constant);
        return List.of(letters, letters.replaceFirst("^" + lettersOf(itsEnum) + "(?=.)", ""));
    }

    private static BitSet rivalsOf(FieldDescriptor field, Optional<Declared> written) {
        BitSet rivals = new BitSet(0);
        if (field.getContainingOneof() != null) {
            field.getContainingOneof().getFields().stream()
                    .filter(other -> written.map(owner -> owner.canSetBoth(field.getNumber(), other.getNumber()))
                            .orElse(!other.equals(field)))
                    .forEach(other -> rivals.set(other.getIndex()));
        }
        return rivals;
    }

    private void noteRenumbering(EnumDescriptor read, EnumDescriptorProto written) {
        for (EnumValueDescriptorProto theirs : written.getValueList()) {
            List<EnumValueDescriptor> namesakes = namesakesOf(theirs.getName(), written.getName(), read);
            if (!namesakes.isEmpty() && namesakes.stream().noneMatch(own -> own.getNumber() == theirs.getNumber())) {
                EnumValueDescriptor own = namesakes.get(0);
                renumbering = "its constant %s has the number %d, and the job's has %d"
                        .formatted(own.getFullName(), theirs.getNumber(), own.getNumber());
            }
        }
    }

    private void noteRenumbering(FieldDescriptor field, Declared written) {
        for (FieldDescriptorProto other : written.message().getFieldList()) {
            FieldDescriptor exact = field.getContainingType().findFieldByName(other.getName());
            if (exact == null ? lettersOf(other.getName()).equals(lettersOf(field.getName())) : exact.equals(field)) {
                renumbering = "its field %s has the number %d, and the job's has %d"
                        .formatted(field.getFullName(), other.getNumber(), field.getNumber());
            }
        }
    }
}
