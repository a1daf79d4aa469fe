package dev.tidewater.codecs;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Label;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the messages and fields of a {@code .proto} file that a registry has accepted. {@code protobuf-java} has no parser for that. */
final class ProtoText {
    /** The syntax in the descriptor of a file that has an edition. */
    static final String EDITIONS = "editions";

    /** Comments and strings come first, so that no brace in them counts. */
    private static final Pattern TOKEN = Pattern.compile(
            "//[^\\n]*+|(?s:/\\*.*?\\*/)|\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'|[\\w.]++|[^\\s\\uFEFF]");

    private static final String NUMBER = " = (?<number>\\d\\w*)( \\[.*)?";
    private static final Pattern FIELD =
            Pattern.compile("((?<label>optional|required|repeated) )?(?!option )(?<type>\\S+) (?<name>\\w+)" + NUMBER);
    private static final Pattern MAP = Pattern.compile("map < (?<key>\\w+) , (?<type>\\S+) > (?<name>\\w+)" + NUMBER);
    private static final Pattern CONSTANT = Pattern.compile("(?<name>\\w+) = (?<number>(- )?\\d\\w*)( \\[.*)?");
    private static final Pattern DEFAULT =
            Pattern.compile("[\\[,] default = (?:(?<text>(?<quote>[\"']).*?\\k<quote>)|(?<word>.*?)) [,\\]]");
    private static final Pattern SCALAR = Pattern.compile("([su]?int|s?fixed)(32|64)|double|float|bool|string|bytes");

    private final FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder();
    private final Iterator<String> tokens;
    private final boolean addsImplied;

    private ProtoText(String text, boolean addsImplied) {
        this.addsImplied = addsImplied;
        this.tokens = TOKEN.matcher(text)
                .results()
                .map(MatchResult::group)
                .filter(token -> !token.startsWith("//") && !token.startsWith("/*"))
                .iterator();
    }

    /** @param addsImplied whether a map's entry and a group are nested messages, as {@code protoc} makes them */
    static FileDescriptorProto parse(String text, boolean addsImplied) {
        ProtoText parser = new ProtoText(text, addsImplied);
        DescriptorProto.Builder top = DescriptorProto.newBuilder();
        parser.readBlock(top);
        return parser.file
                .addAllMessageType(top.getNestedTypeList())
                .addAllEnumType(top.getEnumTypeList())
                .build();
    }

    private void readBlock(DescriptorProto.Builder message) {
        readBlock(message, statement -> add(statement, message));
    }

    private void readBlock(DescriptorProto.Builder message, Consumer<String> statements) {
        List<String> statement = new ArrayList<>();
        while (tokens.hasNext()) {
            String token = tokens.next();
            if (token.equals("}")) {
                return;
            } else if (token.equals("{") && String.join(" ", statement).endsWith(" features =")) {
                appendUpToClosingBrace(statement);
            } else if (token.equals("{") && statement.lastIndexOf("[") > statement.lastIndexOf("]")) {
                // The value of a field's option.
                readBlock(DescriptorProto.newBuilder());
            } else if (token.equals("{")) {
                readNested(statement, message);
                statement.clear();
            } else if (token.equals(";")) {
                statements.accept(String.join(" ", statement));
                statement.clear();
            } else {
                statement.add(token);
            }
        }
    }

    private void appendUpToClosingBrace(List<String> statement) {
        while (tokens.hasNext()) {
            String token = tokens.next();
            if (token.equals("}")) {
                return;
            } else if (token.equals("{")) {
                appendUpToClosingBrace(statement);
            } else {
                statement.add(token);
            }
        }
    }

    private void readNested(List<String> head, DescriptorProto.Builder outer) {
        String keyword = head.size() < 2 ? "" : head.get(head.size() - 2);
        Matcher group = FIELD.matcher(String.join(" ", head));
        if (keyword.equals("message")) {
            readBlock(outer.addNestedTypeBuilder().setName(head.get(head.size() - 1)));
        } else if (keyword.equals("oneof")) {
            int first = outer.getFieldCount();
            readBlock(outer);
            for (int i = first; i < outer.getFieldCount(); i++) {
                outer.getFieldBuilder(i).setOneofIndex(outer.getOneofDeclCount());
            }
            outer.addOneofDeclBuilder().setName(head.get(head.size() - 1));
        } else if (keyword.equals("enum")) {
            EnumDescriptorProto.Builder type = outer.addEnumTypeBuilder().setName(head.get(head.size() - 1));
            readBlock(DescriptorProto.newBuilder(), statement -> addConstant(statement, type));
        } else if (addsImplied && group.matches()) {
            String name = group.group("name");
            outer.addField(fieldOf(group, name).setType(FieldDescriptorProto.Type.TYPE_GROUP));
            readBlock(outer.addNestedTypeBuilder().setName(name));
        } else {
            readBlock(DescriptorProto.newBuilder());
        }
    }

    private static void addConstant(String statement, EnumDescriptorProto.Builder type) {
        Matcher constant = CONSTANT.matcher(statement);
        if (constant.matches()) {
            type.addValueBuilder()
                    .setName(constant.group("name"))
                    .setNumber(Integer.decode(constant.group("number").replace(" ", "")));
        }
    }

    private void add(String statement, DescriptorProto.Builder message) {
        Matcher field = FIELD.matcher(statement);
        Matcher map = MAP.matcher(statement);
        if (field.matches()) {
            boolean isRepeated = "repeated".equals(field.group("label"));
            FieldDescriptorProto.Builder added = fieldOf(field, field.group("type"))
                    .setLabel(isRepeated ? Label.LABEL_REPEATED : Label.LABEL_OPTIONAL)
                    .setProto3Optional("optional".equals(field.group("label")));
            Matcher given = DEFAULT.matcher(statement);
            if (given.find()) {
                added.setDefaultValue(
                        given.group("text") != null
                                ? defaultOf(given.group("text"), added.getType())
                                : given.group("word").replace(" ", ""));
            }
            ProtoPresence.read(statement, added);
            message.addField(added);
        } else if (statement.startsWith("edition = ")) {
            file.setSyntax(EDITIONS);
        } else if (statement.startsWith("option features")) {
            ProtoPresence.read(statement, file);
        } else if (statement.matches("syntax = .proto3.")) {
            file.setSyntax("proto3");
        } else if (addsImplied && map.matches()) {
            String entry = map.group("name") + " entry";
            message.addField(fieldOf(map, entry).setLabel(Label.LABEL_REPEATED));
            message.addNestedTypeBuilder()
                    .setName(entry)
                    .addField(fieldOf("key", 1, map.group("key")))
                    .addField(fieldOf("value", 2, map.group("type")))
                    .getOptionsBuilder()
                    .setMapEntry(true);
        } else if (statement.startsWith("package ")) {
            file.setPackage(statement.substring("package ".length()));
        }
    }

    /** Adjacent literals are one, which is spelt as {@code protoc} would in a descriptor. */
    private static String defaultOf(String literals, FieldDescriptorProto.Type type) {
        ByteString value = TOKEN.matcher(literals)
                .results()
                .map(literal -> ProtoDefaults.unescaped(literal.group().replaceAll("^.|.$", "")))
                .reduce(ByteString.EMPTY, ByteString::concat);
        return type == FieldDescriptorProto.Type.TYPE_BYTES ? TextFormat.escapeBytes(value) : value.toStringUtf8();
    }

    private static FieldDescriptorProto.Builder fieldOf(Matcher declared, String type) {
        return fieldOf(declared.group("name"), Integer.decode(declared.group("number")), type);
    }

    private static FieldDescriptorProto.Builder fieldOf(String name, int number, String type) {
        FieldDescriptorProto.Builder field =
                FieldDescriptorProto.newBuilder().setName(name).setNumber(number);
        return SCALAR.matcher(type).matches()
                ? field.setType(FieldDescriptorProto.Type.valueOf("TYPE_" + type.toUpperCase(Locale.ROOT)))
                : field.setTypeName(type);
    }
}
