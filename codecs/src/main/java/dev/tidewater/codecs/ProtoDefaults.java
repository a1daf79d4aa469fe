package dev.tidewater.codecs;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.TextFormat;
import dev.tidewater.codecs.ProtoMessages.Declared;
import java.math.BigDecimal;
import java.math.BigInteger;

/** What a Protobuf field means when a record leaves it out. */
final class ProtoDefaults {
    private ProtoDefaults() {}

    /** Whether the sender means a value by that, and the job would read another. */
    static boolean differ(FieldDescriptor own, FieldDescriptorProto theirs, Declared owner, ProtoMessages sender) {
        if (!(theirs.hasDefaultValue() || owner.omitsZero(theirs))
                || theirs.hasOneofIndex()
                || theirs.getLabel() == FieldDescriptorProto.Label.LABEL_REPEATED
                || own.isRepeated()) {
            return false;
        }
        String meant = theirs.getDefaultValue();
        String number = sender.enumOf(theirs, owner).stream()
                .flatMap(type -> type.getValueList().stream())
                .filter(constant -> constant.getName().equals(meant))
                .map(constant -> Integer.toString(constant.getNumber()))
                .findFirst()
                .orElseGet(() -> numberOf(meant));
        String read = own.toProto().getDefaultValue();
        return switch (own.getJavaType()) {
            case MESSAGE -> false;
            case STRING, BYTE_STRING -> !bytesOf(theirs).equals(bytesOf(own.toProto()));
            case FLOAT -> !own.getDefaultValue().equals((float) doubleOf(number)) && !number.equals(numberOf(read));
            case DOUBLE -> !own.getDefaultValue().equals(doubleOf(number)) && !number.equals(numberOf(read));
            case ENUM -> {
                EnumValueDescriptor constant = (EnumValueDescriptor) own.getDefaultValue();
                yield !meant.equals(constant.getName()) && !number.equals(Integer.toString(constant.getNumber()));
            }
            default -> !number.equals(numberOf(read));
        };
    }

    /** One spelling for each number. What is none, such as {@code inf}, stays as it is. */
    private static String numberOf(String text) {
        try {
            return switch (text) {
                case "", "false" -> "0";
                case "true" -> "1";
                default ->
                    text.matches("-?0([xX]\\p{XDigit}+|\\d+)")
                            ? new BigInteger(text.replaceFirst("[xX]", ""), text.matches("-?\\d+") ? 8 : 16).toString()
                            : new BigDecimal(text).stripTrailingZeros().toPlainString();
            };
        } catch (NumberFormatException e) {
            return text;
        }
    }

    private static double doubleOf(String number) {
        try {
            return Double.parseDouble(number.replace("inf", "Infinity"));
        } catch (NumberFormatException e) {
            return Double.NaN;
        }
    }

    /** A descriptor escapes the default of bytes, but not that of a string. */
    private static ByteString bytesOf(FieldDescriptorProto field) {
        return field.getType() == FieldDescriptorProto.Type.TYPE_BYTES
                ? unescaped(field.getDefaultValue())
                : field.getDefaultValueBytes();
    }

    static ByteString unescaped(String text) {
        try {
            return TextFormat.unescapeBytes(text);
        } catch (TextFormat.InvalidEscapeSequenceException e) {
            return ByteString.copyFromUtf8(text);
        }
    }
}
