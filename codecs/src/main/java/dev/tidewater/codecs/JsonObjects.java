package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Holds the names in an input's object against its class. Jackson itself misses a primitive that is absent unless a constructor
 * takes it, a field that comes again under its alias, and a field that it cannot see.
 */
final class JsonObjects extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private static final ClassValue<Long> FIELD_COUNTS = new ClassValue<>() {
        @Override
        protected Long computeValue(Class<?> type) {
            long own = Arrays.stream(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .count();
            return own + (type.getSuperclass() == null ? 0 : get(type.getSuperclass()));
        }
    };

    private final transient Set<String> hidden;

    private JsonObjects(JsonDeserializer<?> plain, Set<String> hidden) {
        super(plain);
        this.hidden = hidden;
    }

    /** A plain record is left as it is. */
    static JsonDeserializer<?> checking(JsonDeserializer<?> plain, BeanDescription bean, DeserializationConfig config) {
        if (!(plain instanceof BeanDeserializerBase properties)
                || properties.getValueInstantiator().canCreateUsingDelegate()
                || bean.isNonStaticInnerClass()) {
            return plain;
        }
        Set<String> hidden = JsonMembers.keptFields(bean, config).stream()
                .filter(field -> !isClassesOwn(field, bean))
                .map(AnnotatedField::getName)
                .filter(name -> bean.findAnySetterAccessor() == null)
                .filter(name -> bean.findProperties().stream()
                        .noneMatch(property -> property.getInternalName().equals(name)))
                .collect(Collectors.toSet());
        boolean needsChecks = !hidden.isEmpty();
        for (Iterator<SettableBeanProperty> all = properties.properties(); all.hasNext(); ) {
            SettableBeanProperty property = all.next();
            needsChecks |= mustBeGiven(property, properties, config)
                    || !property.findAliases(config).isEmpty();
        }
        return needsChecks ? new JsonObjects(plain, hidden) : plain;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
        return plain instanceof BeanDeserializerBase ? new JsonObjects(plain, hidden) : plain;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        JsonToken first = parser.currentToken();
        if (first != JsonToken.START_OBJECT && first != JsonToken.FIELD_NAME && first != JsonToken.END_OBJECT) {
            return super.deserialize(parser, context);
        }
        Names names = parser instanceof Names outer ? outer : new Names(parser);
        List<String> given = names.ofThisObject();
        Object value = super.deserialize(names, context);
        check(given, context);
        return value;
    }

    private void check(List<String> given, DeserializationContext context) throws IOException {
        BeanDeserializerBase bean = (BeanDeserializerBase) getDelegatee();
        Set<String> filled = new HashSet<>();
        for (String name : new HashSet<>(given)) {
            SettableBeanProperty property = bean.findProperty(name);
            if (property == null && hidden.contains(name)) {
                context.reportBadDefinition(
                        bean.getValueType(),
                        "the input has '" + name + "', but Jackson cannot see that field of "
                                + handledType().getName() + "; make it public, give it a setter, or make it transient");
            } else if (property != null && !filled.add(property.getName())) {
                context.reportInputMismatch(this, "the field '%s' is repeated under another name", property.getName());
            }
        }
        for (Iterator<SettableBeanProperty> all = bean.properties(); all.hasNext(); ) {
            SettableBeanProperty property = all.next();
            if (mustBeGiven(property, bean, context.getConfig()) && !filled.contains(property.getName())) {
                context.reportInputMismatch(this, "the primitive field '%s' is missing", property.getName());
            }
        }
    }

    /** As a cached hash is. A sender must not be able to block a range by using its name. */
    private static boolean isClassesOwn(AnnotatedField field, BeanDescription bean) {
        return Modifier.isPrivate(field.getModifiers())
                && !bean.findProperties().isEmpty()
                && bean.findMethod(field.getName(), new Class<?>[0]) == null;
    }

    /** Jackson counts any field behind a getter as a property, although the class may work it out from others. */
    private static boolean mayBeDerived(SettableBeanProperty property, BeanDeserializerBase bean) {
        if (property.getMember() instanceof AnnotatedMethod) {
            return hasSecondSetter(bean);
        }
        if (!(property.getMember() instanceof AnnotatedField field) || field.hasAnnotation(JsonProperty.class)) {
            return false;
        }
        if (UnassignedFields.include(field.getAnnotated())) {
            return false;
        }
        boolean hasCreator = bean.getValueInstantiator().canCreateFromObjectWith();
        boolean hasSetter = false;
        for (Iterator<SettableBeanProperty> all = bean.properties(); all.hasNext(); ) {
            hasSetter |= all.next().getMember() instanceof AnnotatedMethod;
        }
        return field.isPublic() ? hasCreator && Modifier.isFinal(field.getModifiers()) : hasCreator || hasSetter;
    }

    /** Whether it has more setters than fields, so that two must be ways to give one value. */
    private static boolean hasSecondSetter(BeanDeserializerBase bean) {
        return bean.getPropertyCount()
                > FIELD_COUNTS.get(bean.getValueInstantiator().getValueClass());
    }

    private static boolean mustBeGiven(
            SettableBeanProperty property, BeanDeserializerBase bean, DeserializationConfig config) {
        Nulls nulls = property.getMetadata().getValueNulls();
        return property.getType().isPrimitive()
                && !(property instanceof CreatorProperty)
                && config.isEnabled(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                && nulls != Nulls.SKIP
                && nulls != Nulls.AS_EMPTY
                && !mayBeDerived(property, bean);
    }

    /** Notes the names that pass, for those of the open objects that have asked. It begins inside an object. */
    private static final class Names extends JsonParserDelegate {
        private final List<@Nullable List<String>> open = new ArrayList<>();

        Names(JsonParser parser) {
            super(parser);
            if (!parser.hasToken(JsonToken.END_OBJECT)) {
                open.add(null);
            }
        }

        /** The list is whole once the object has been read. */
        List<String> ofThisObject() throws IOException {
            List<String> names = new ArrayList<>();
            if (hasToken(JsonToken.FIELD_NAME)) {
                names.add(currentName());
            }
            if (!hasToken(JsonToken.END_OBJECT)) {
                open.set(open.size() - 1, names);
            }
            return names;
        }

        @Override
        public @Nullable JsonToken nextToken() throws IOException {
            JsonToken token = super.nextToken();
            if (token == JsonToken.START_OBJECT) {
                open.add(null);
            } else if (token == JsonToken.END_OBJECT) {
                leave();
            } else if (token == JsonToken.FIELD_NAME && !open.isEmpty()) {
                List<String> names = open.get(open.size() - 1);
                if (names != null) {
                    names.add(currentName());
                }
            }
            return token;
        }

        @Override
        public @Nullable JsonToken nextValue() throws IOException {
            JsonToken token = nextToken();
            return token == JsonToken.FIELD_NAME ? nextToken() : token;
        }

        @Override
        public JsonParser skipChildren() throws IOException {
            if (hasToken(JsonToken.START_OBJECT)) {
                leave();
            }
            return super.skipChildren();
        }

        private void leave() {
            if (!open.isEmpty()) {
                open.remove(open.size() - 1);
            }
        }
    }
}
