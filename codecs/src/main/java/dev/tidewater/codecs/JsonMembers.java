package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.impl.UnknownSerializer;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import java.lang.annotation.Annotation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells the fields that an author expects to be kept from those that the author has told Jackson to leave out or to convert. */
final class JsonMembers {
    private static final List<Class<? extends Annotation>> CONVERTING = List.of(
            JsonSerialize.class,
            JsonDeserialize.class,
            JsonFormat.class,
            JsonIgnoreProperties.class,
            JsonIncludeProperties.class,
            JsonBackReference.class,
            JacksonInject.class);

    /** {@link ObjectMapper#copy} refuses a subclass that does not override it. */
    private static final class Copy extends ObjectMapper {
        private static final long serialVersionUID = 1;

        Copy(ObjectMapper original) {
            super(original);
        }

        @Override
        public ObjectMapper copy() {
            return new Copy(this);
        }
    }

    private JsonMembers() {}

    static ObjectMapper copyOf(ObjectMapper mapper) {
        return new Copy(mapper);
    }

    /** Whether it writes an object property by property, where no serializer of anybody's choice applies. */
    static boolean writesProperties(JsonSerializer<?> serializer) {
        return serializer instanceof BeanSerializerBase || serializer instanceof UnknownSerializer;
    }

    /** The instance fields that are neither transient, ignored nor converted, whether or not Jackson sees them. */
    static List<AnnotatedField> keptFields(BeanDescription bean, MapperConfig<?> config) {
        List<BeanPropertyDefinition> properties = bean.findProperties();
        JsonIgnoreProperties.Value ignorals =
                config.getDefaultPropertyIgnorals(bean.getBeanClass(), bean.getClassInfo());
        JsonIncludeProperties.Value inclusions =
                config.getDefaultPropertyInclusions(bean.getBeanClass(), bean.getClassInfo());
        Set<String> included = inclusions == null ? null : inclusions.getIncluded();
        List<AnnotatedField> kept = new ArrayList<>();
        for (AnnotatedField field : bean.getClassInfo().fields()) {
            BeanPropertyDefinition property = properties.stream()
                    .filter(each -> each.getInternalName().equals(field.getName()))
                    .findFirst()
                    .orElse(null);
            String name = property == null ? field.getName() : property.getName();
            boolean isLeftOut = field.isTransient()
                    || config.getAnnotationIntrospector().hasIgnoreMarker(field)
                    || bean.getIgnoredPropertyNames().contains(name)
                    || (ignorals != null && ignorals.getIgnored().contains(name))
                    || (included != null && !included.contains(name));
            boolean isConverted = isConverted(field)
                    || (property != null && (isConverted(property.getGetter()) || isConverted(property.getMutator())));
            if (!isLeftOut && !isConverted) {
                kept.add(field);
            }
        }
        return kept;
    }

    private static boolean isConverted(@Nullable AnnotatedMember member) {
        return member != null && CONVERTING.stream().anyMatch(member::hasAnnotation);
    }
}
