package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import dev.tidewater.codecs.JsonNames.Name;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the names in an input's object against its class. Jackson itself misses {@linkplain JsonPrimitives an absent primitive},
 * {@linkplain MisplacedFields a field that is there in another form}, one that comes again under its alias, and one that it cannot see.
 */
final class JsonObjects extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    /** The record may be sound, so it must wait. Jackson lets only its own kind of exception out of a nested object. */
    static final class DoubtException extends JsonMappingException {
        private static final long serialVersionUID = 1;

        DoubtException(JsonParser parser, String why) {
            super(parser, why);
        }
    }

    /**
     * @param hidden the fields that Jackson cannot see
     * @param ignored the names that the author has told it to skip
     * @param takesAnyName whether the class is given the fields that it does not declare
     */
    private record Declared(Set<String> hidden, Set<String> ignored, boolean takesAnyName, JsonPrimitives primitives) {}

    /** @param spellings the letters of its name and its aliases */
    private record Property(SettableBeanProperty settable, List<String> spellings, boolean needsCheck) {}

    /**
     * @param bits one for each of the first properties, by its name
     * @param ignoresOthers whether any other name is sure to be an unknown field, and no alias or hidden one
     */
    private record Properties(
            List<Property> all,
            Map<String, Long> bits,
            Map<String, String> bySpelling,
            long required,
            boolean ignoresOthers) {
        static final Long OTHER = Long.MIN_VALUE;

        static Properties of(List<Property> all, boolean ignoresOthers) {
            Map<String, Long> bits = new HashMap<>();
            Map<String, String> bySpelling = new HashMap<>();
            long required = 0;
            for (Property property : all) {
                long bit = 1L << Math.min(bits.size(), Long.SIZE - 1);
                bits.put(property.settable().getName(), bit);
                property.spellings()
                        .forEach(letters ->
                                bySpelling.put(letters, property.settable().getName()));
                required |= property.needsCheck() ? bit : 0;
            }
            return new Properties(all, bits, bySpelling, required, ignoresOthers);
        }

        /** Passes nearly every sound object, with one look-up for each name. */
        boolean plainlyMatch(JsonNames.OfObject object) {
            long given = object.bitsIn(bits, OTHER);
            return (given & OTHER) == 0
                    ? (given & required) == required
                    : ignoresOthers && Long.bitCount(given & ~OTHER) == all.size();
        }
    }

    private final transient Declared declared;

    /** Jackson completes a deserializer after it is made, so these are listed at the first record. */
    private transient volatile @Nullable Properties properties;

    private JsonObjects(JsonDeserializer<?> plain, Declared declared) {
        super(plain);
        this.declared = declared;
    }

    static JsonDeserializer<?> checking(JsonDeserializer<?> plain, BeanDescription bean, DeserializationConfig config) {
        if (!(plain instanceof BeanDeserializerBase properties)
                || properties.getValueInstantiator().canCreateUsingDelegate()
                || bean.isNonStaticInnerClass()) {
            return plain;
        }
        boolean takesAnyName = bean.findAnySetterAccessor() != null;
        Set<String> hidden = JsonMembers.keptFields(bean, config).stream()
                .filter(field -> !takesAnyName && !isClassesOwn(field, bean))
                .map(AnnotatedField::getName)
                .filter(name -> bean.findProperties().stream()
                        .noneMatch(property -> property.getInternalName().equals(name)))
                .collect(Collectors.toSet());
        Set<String> ignored = new HashSet<>(bean.getIgnoredPropertyNames());
        JsonIgnoreProperties.Value ignorals =
                config.getDefaultPropertyIgnorals(bean.getBeanClass(), bean.getClassInfo());
        if (ignorals != null) {
            ignored.addAll(ignorals.getIgnored());
        }
        return new JsonObjects(plain, new Declared(hidden, ignored, takesAnyName, new JsonPrimitives(bean)));
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
        return plain instanceof BeanDeserializerBase ? new JsonObjects(plain, declared) : plain;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        JsonToken first = parser.currentToken();
        if (first != JsonToken.START_OBJECT && first != JsonToken.FIELD_NAME && first != JsonToken.END_OBJECT) {
            return super.deserialize(parser, context);
        }
        JsonNames names = parser instanceof JsonNames outer ? outer : new JsonNames(parser);
        JsonNames.OfObject object = names.ofThisObject();
        Object value;
        try {
            value = super.deserialize(names, context);
        } catch (JsonMappingException e) {
            // A constructor that misses a value cannot say where it has gone.
            if (object.isWhole()) {
                checkNames(object, context);
            }
            throw e;
        }
        object.chargeFor(value);
        if (properties(context).plainlyMatch(object)) {
            return value;
        }
        Set<String> given = checkNames(object, context);
        for (Property property : properties(context).all()) {
            String name = property.settable().getName();
            if (property.needsCheck()
                    && !given.contains(name)
                    && !declared.primitives().isWorkedOut(property.settable(), bean(), given, value)) {
                context.reportInputMismatch(this, "the primitive field '%s' is missing", name);
            }
        }
        Optional<String> doubt = given.size() < properties(context).all().size()
                ? MisplacedFields.doubt(
                        object, unknownIn(object), properties(context).bySpelling(), given)
                : Optional.empty();
        if (doubt.isPresent()) {
            throw new DoubtException(parser, doubt.get());
        }
        return value;
    }

    private List<Name> unknownIn(JsonNames.OfObject object) {
        return object.names().stream()
                .filter(name -> bean().findProperty(name.text()) == null)
                .filter(name -> !declared.takesAnyName() && !declared.ignored().contains(name.text()))
                .toList();
    }

    /** Returns the properties that the object has. */
    private Set<String> checkNames(JsonNames.OfObject object, DeserializationContext context) throws IOException {
        Map<String, String> givenAs = new HashMap<>();
        for (Name name : object.names()) {
            SettableBeanProperty property = bean().findProperty(name.text());
            if (property != null) {
                String earlier = givenAs.put(property.getName(), name.text());
                if (earlier != null && !earlier.equals(name.text())) {
                    context.reportInputMismatch(
                            this, "the field '%s' is repeated under another name", property.getName());
                }
            } else if (declared.hidden().contains(name.text())) {
                context.reportBadDefinition(
                        bean().getValueType(),
                        "the input has '" + name.text() + "', but Jackson cannot see that field of "
                                + handledType().getName() + "; make it public, give it a setter, or make it transient");
            }
        }
        Set<String> given = givenAs.keySet();
        List<Name> unknown = unknownIn(object);
        if (!unknown.isEmpty() && given.size() < properties(context).all().size()) {
            Optional<String> misplaced =
                    MisplacedFields.find(object, unknown, properties(context).bySpelling(), given);
            if (misplaced.isPresent()) {
                context.reportInputMismatch(this, "%s", misplaced.get());
            }
        }
        return given;
    }

    private Properties properties(DeserializationContext context) {
        Properties known = properties;
        if (known != null) {
            return known;
        }
        DeserializationConfig config = context.getConfig();
        List<Property> all = new ArrayList<>();
        bean().properties().forEachRemaining(settable -> {
            List<String> spellings = Stream.concat(
                            Stream.of(settable.getFullName()), settable.findAliases(config).stream())
                    .map(PropertyName::getSimpleName)
                    .map(MisplacedFields::letters)
                    .toList();
            all.add(new Property(settable, spellings, JsonPrimitives.needsCheck(settable, config)));
        });
        known = Properties.of(
                all,
                declared.hidden().isEmpty()
                        && !bean().isCaseInsensitive()
                        && all.stream()
                                .allMatch(property -> property.spellings().size() == 1));
        properties = known;
        return known;
    }

    private BeanDeserializerBase bean() {
        return (BeanDeserializerBase) getDelegatee();
    }

    /** As a cached hash is. A sender must not be able to block a range by using its name. */
    private static boolean isClassesOwn(AnnotatedField field, BeanDescription bean) {
        return Modifier.isPrivate(field.getModifiers())
                && !bean.findProperties().isEmpty()
                && bean.findMethod(field.getName(), new Class<?>[0]) == null;
    }
}
