package dev.tidewater.codecs;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import java.util.Optional;
import java.util.regex.Pattern;

/** The feature {@code field_presence} of Protobuf's editions. It goes by numbers, since the job's runtime may be older than they are. */
final class ProtoPresence {
    private static final Pattern OPTION = Pattern.compile(" features(?:\\.| = .*)field_presence [=:] (\\w+)");

    // These numbers are those of descriptor.proto.
    private static final int FEATURES_OF_A_FILE = 50;
    private static final int FEATURES_OF_A_FIELD = 21;
    private static final int FIELD_PRESENCE = 1;
    private static final long EXPLICIT = 1;
    private static final long IMPLICIT = 2;

    private ProtoPresence() {}

    static boolean isImplicit(FieldDescriptorProto field, FileDescriptorProto file) {
        return presenceIn(field.getOptions(), FEATURES_OF_A_FIELD)
                .or(() -> presenceIn(file.getOptions(), FEATURES_OF_A_FILE))
                .equals(Optional.of(IMPLICIT));
    }

    /** @param statement its tokens, with a space between each two */
    static void read(String statement, FileDescriptorProto.Builder file) {
        optionsIn(statement, FEATURES_OF_A_FILE)
                .ifPresent(options -> file.getOptionsBuilder().setUnknownFields(options));
    }

    static void read(String statement, FieldDescriptorProto.Builder field) {
        optionsIn(statement, FEATURES_OF_A_FIELD)
                .ifPresent(options -> field.getOptionsBuilder().setUnknownFields(options));
    }

    private static Optional<Long> presenceIn(Message options, int number) {
        try {
            Field features = UnknownFieldSet.parseFrom(options.toByteString()).getField(number);
            return UnknownFieldSet.parseFrom(ByteString.copyFrom(features.getLengthDelimitedList()))
                    .getField(FIELD_PRESENCE)
                    .getVarintList()
                    .stream()
                    .findFirst();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("its features cannot be read: " + e.getMessage(), e);
        }
    }

    private static Optional<UnknownFieldSet> optionsIn(String statement, int number) {
        return OPTION.matcher(statement).results().findFirst().map(option -> {
            long presence = option.group(1).equals("IMPLICIT") ? IMPLICIT : EXPLICIT;
            UnknownFieldSet features = only(FIELD_PRESENCE, Field.newBuilder().addVarint(presence));
            return only(number, Field.newBuilder().addLengthDelimited(features.toByteString()));
        });
    }

    private static UnknownFieldSet only(int number, Field.Builder field) {
        return UnknownFieldSet.newBuilder().addField(number, field.build()).build();
    }
}
