package dev.tidewater.codecs;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Lists the messages of a Protobuf schema, which a registry gives as the text of a file or as its descriptor in Base64. */
final class ProtoMessages {
    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]++=*+");

    /** Comments and strings come first, so that no brace in them counts. */
    private static final Pattern TOKEN = Pattern.compile(
            "//[^\\n]*+|(?s:/\\*.*?\\*/)|\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'|[\\w.]++|\\S");

    private ProtoMessages() {}

    /** Their names within the package, by their indexes. */
    static Map<List<Integer>, String> in(String schema) {
        Map<List<Integer>, String> names = new LinkedHashMap<>();
        add(BASE64.matcher(schema).matches() ? ofDescriptor(schema) : ofText(schema), List.of(), "", names);
        return names;
    }

    private static void add(
            List<DescriptorProto> messages, List<Integer> outer, String prefix, Map<List<Integer>, String> names) {
        for (int i = 0; i < messages.size(); i++) {
            List<Integer> indexes = new ArrayList<>(outer);
            indexes.add(i);
            String name = prefix + messages.get(i).getName();
            names.put(indexes, name);
            add(messages.get(i).getNestedTypeList(), indexes, name + ".", names);
        }
    }

    private static List<DescriptorProto> ofDescriptor(String base64) {
        try {
            return FileDescriptorProto.parseFrom(Base64.getDecoder().decode(base64))
                    .getMessageTypeList();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("it is no Protobuf file: " + e.getMessage(), e);
        }
    }

    private static List<DescriptorProto> ofText(String text) {
        return messagesUntilBrace(TOKEN.matcher(text)
                .results()
                .map(MatchResult::group)
                .filter(token -> !token.startsWith("//") && !token.startsWith("/*"))
                .iterator());
    }

    /** They have their names and their nested messages only. */
    private static List<DescriptorProto> messagesUntilBrace(Iterator<String> tokens) {
        List<DescriptorProto> messages = new ArrayList<>();
        List<String> statement = new ArrayList<>();
        while (tokens.hasNext()) {
            String token = tokens.next();
            if (token.equals("}")) {
                break;
            } else if (token.equals("{")) {
                List<DescriptorProto> nested = messagesUntilBrace(tokens);
                int keyword = statement.size() - 2;
                if (keyword >= 0 && statement.get(keyword).equals("message")) {
                    messages.add(DescriptorProto.newBuilder()
                            .setName(statement.get(keyword + 1))
                            .addAllNestedType(nested)
                            .build());
                }
                statement.clear();
            } else if (token.equals(";")) {
                statement.clear();
            } else {
                statement.add(token);
            }
        }
        return messages;
    }
}
