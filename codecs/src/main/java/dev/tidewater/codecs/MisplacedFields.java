package dev.tidewater.codecs;

import dev.tidewater.codecs.JsonNames.Name;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds a field that would be read as null although the input has it, under another spelling or inside an envelope. An unknown field
 * beside a missing one is no such sign: senders add fields, and leave out those that are optional.
 */
final class MisplacedFields {
    /** @param holder the field in which the value is */
    private record Envelope(String maker, String mark, String holder) {}

    private static final List<Envelope> ENVELOPES = List.of(
            new Envelope("a Kafka Connect", "schema", "payload"),
            new Envelope("a Debezium", "op", "after"),
            new Envelope("a Debezium", "op", "before"),
            new Envelope("a CloudEvents", "specversion", "data"),
            new Envelope("a CloudEvents", "specversion", "data_base64"),
            new Envelope("an EventBridge", "detail-type", "detail"),
            new Envelope("an SNS", "TopicArn", "Message"));

    /** These hold the value itself even with no mark beside them. Any other object may be a thing of its own, with its own {@code id}. */
    private static final Set<String> HOLDERS = Set.of("payload", "after");

    private MisplacedFields() {}

    /** A name without its case and the marks between its words. */
    static String letters(String name) {
        StringBuilder letters = new StringBuilder(name.length());
        for (int i = 0; i < name.length(); i++) {
            char next = name.charAt(i);
            if ("_-. ".indexOf(next) < 0) {
                letters.append(Character.toLowerCase(next));
            }
        }
        return letters.toString();
    }

    /**
     * @param unknown the names in the object that its type does not have
     * @param absent the fields of the type that the object does not have, by the {@link #letters} of their names and aliases
     * @param isAnyGiven whether the object has some field of the type
     */
    static Optional<String> find(
            JsonNames.OfObject object, List<Name> unknown, Map<String, String> absent, boolean isAnyGiven) {
        for (Name name : unknown) {
            String meant = absent.get(letters(name.text()));
            if (meant != null) {
                return Optional.of(
                        "it has '%s' where the type has '%s'; give that field @JsonAlias(\"%s\"), or give the mapper a naming strategy"
                                .formatted(name.text(), meant, name.text()));
            }
        }
        for (Name name : unknown) {
            Optional<String> maker = makerOf(name, object);
            if (maker.isPresent() && !isAnyGiven) {
                return Optional.of(enveloped("the value", name, maker));
            }
            if ((!isAnyGiven && !isMark(name, object)) || maker.isPresent() || HOLDERS.contains(name.text())) {
                for (String inner : object.inside(name)) {
                    String meant = absent.get(letters(inner));
                    if (meant != null) {
                        return Optional.of(enveloped("the field '" + meant + "'", name, maker));
                    }
                }
            }
            if (!isAnyGiven
                    && name.text().equals("payload")
                    && object.inside(name).isEmpty()) {
                // An outbox table holds its JSON as text, in which the parser sees no names.
                return Optional.of(enveloped("the value", name, maker));
            }
        }
        return Optional.empty();
    }

    private static Optional<String> makerOf(Name holder, JsonNames.OfObject object) {
        for (Envelope envelope : ENVELOPES) {
            if (envelope.holder().equals(holder.text()) && has(object, envelope.mark())) {
                return Optional.of(envelope.maker());
            }
        }
        return Optional.empty();
    }

    /** A schema has a {@code name} and a {@code type} of its own, which must not be blamed in the payload's place. */
    private static boolean isMark(Name name, JsonNames.OfObject object) {
        return ENVELOPES.stream().anyMatch(it -> it.mark().equals(name.text()) && has(object, it.holder()));
    }

    private static boolean has(JsonNames.OfObject object, String text) {
        return object.names().stream().anyMatch(name -> name.text().equals(text));
    }

    private static String enveloped(String what, Name holder, Optional<String> maker) {
        return "%s is inside '%s', in %s envelope; read it with a type that has the field '%s', or send it bare"
                .formatted(what, holder.text(), maker.orElse("an"), holder.text());
    }
}
