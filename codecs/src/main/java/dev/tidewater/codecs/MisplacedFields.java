package dev.tidewater.codecs;

import dev.tidewater.codecs.JsonNames.Name;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Finds a field that would be read as null although the input has it, under another spelling or inside an envelope. An unknown field
 * beside a missing one is no such sign: senders add fields, and leave out those that are optional.
 *
 * <p>Nor is every nested object with a missing field's name an envelope's content. It may be a thing of its own, with its own
 * {@code id}. It is taken for the value if its name says so, or if it looks as much like the type as the object around it does.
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

    /** These hold the value itself even with no mark beside them. */
    private static final Set<String> HOLDERS = Set.of("payload", "after");

    /** These mostly do. They may also hold extras, so a {@link #COMMON} name in them proves nothing. */
    private static final Set<String> LIKELY_HOLDERS =
            Set.of("body", "data", "value", "event", "message", "content", "record", "detail", "fulldocument");

    /** Envelopes, values and nested things all have these, so they say little about which is which. */
    private static final Set<String> COMMON = Set.of(
            "id",
            "uuid",
            "key",
            "name",
            "type",
            "kind",
            "source",
            "version",
            "status",
            "time",
            "timestamp",
            "ts",
            "date",
            "createdat",
            "updatedat",
            "description",
            "url");

    /** One name of the type's own says more than three common ones. */
    private static final int OWN_NAME_WEIGHT = 4;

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
     * @param fields the fields of the type, by the {@link #letters} of their names and aliases
     * @param given those that the object has
     */
    static Optional<String> find(
            JsonNames.OfObject object, List<Name> unknown, Map<String, String> fields, Set<String> given) {
        boolean isAnyGiven = !given.isEmpty();
        for (Name name : unknown) {
            String meant = fields.get(letters(name.text()));
            if (meant != null && !given.contains(meant)) {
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
            boolean isHolder = maker.isPresent() || HOLDERS.contains(name.text());
            if (isHolder || !isMark(name, object)) {
                for (List<String> names : object.inside(name)) {
                    List<String> inner = names.stream()
                            .map(each -> fields.get(letters(each)))
                            .filter(Objects::nonNull)
                            .distinct()
                            .toList();
                    List<String> missed = inner.stream()
                            .filter(field -> !given.contains(field))
                            .toList();
                    if (!missed.isEmpty() && (isHolder || looksLikeTheValue(name, inner, missed, given))) {
                        return Optional.of(enveloped("the field '" + missed.get(0) + "'", name, maker));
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

    /**
     * @param inner the fields of the type that a nested object has
     * @param missed those of them that the outer one lacks
     */
    private static boolean looksLikeTheValue(Name holder, List<String> inner, List<String> missed, Set<String> given) {
        String name = letters(holder.text());
        if (LIKELY_HOLDERS.contains(name)) {
            return likeness(inner) >= likeness(given) || !missed.stream().allMatch(MisplacedFields::isCommon);
        }
        return !isReferredTo(holder, given) && likeness(inner) >= likeness(given);
    }

    /** Beside a customerId, a customer is what that id refers to. */
    private static boolean isReferredTo(Name holder, Set<String> given) {
        return given.stream().anyMatch(field -> letters(field).equals(letters(holder.text()) + "id"));
    }

    /** Where {@link #find} found nothing: an object that may as well be an envelope as not, which only the job's author can tell. */
    static Optional<String> doubt(
            JsonNames.OfObject object, List<Name> unknown, Map<String, String> fields, Set<String> given) {
        return unknown.stream()
                .filter(holder -> !isMark(holder, object) && !isReferredTo(holder, given))
                .flatMap(holder -> object.inside(holder).stream()
                        .flatMap(List::stream)
                        .map(name -> fields.get(letters(name)))
                        .filter(field -> field != null && !isCommon(field) && !given.contains(field))
                        .map(field ->
                                ("the field '%1$s' is missing, but '%2$s' has one. If that is the value, give the type a field '%2$s'."
                                                + " If not, give the type @JsonIgnoreProperties(\"%2$s\")")
                                        .formatted(field, holder.text())))
                .findFirst();
    }

    private static int likeness(Collection<String> fields) {
        return fields.stream()
                .mapToInt(field -> isCommon(field) ? 1 : OWN_NAME_WEIGHT)
                .sum();
    }

    private static boolean isCommon(String field) {
        return COMMON.contains(letters(field));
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
        return "%s is inside '%s', in %s envelope; read it with a type that has the field '%s', or send it bare. If that is no envelope, name it in @JsonIgnoreProperties"
                .formatted(what, holder.text(), maker.orElse("an"), holder.text());
    }
}
