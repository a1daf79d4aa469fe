package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.util.Set;
import java.util.stream.Stream;

/** Tells JSON that is sure to be readable, so that an output need not be parsed again as a check. */
final class JsonFlatRecords {
    /** None of these can add a name or choose how a value is written. */
    private static final Set<Class<?>> HARMLESS_ANNOTATIONS = Set.of(
            JsonProperty.class,
            JsonPropertyOrder.class,
            JsonInclude.class,
            JsonIgnore.class,
            JsonIgnoreProperties.class);

    private JsonFlatRecords() {}

    /**
     * Whether a type is written as fixed names with numbers, booleans and text.
     *
     * @param mapper must have no serializers or mix-ins of the job's
     */
    static boolean isFlat(Class<?> type, ObjectMapper mapper) {
        return type.isRecord()
                && annotationsOf(type).allMatch(each -> HARMLESS_ANNOTATIONS.contains(each.annotationType()))
                && mapper.getSerializationConfig().introspect(mapper.constructType(type)).findProperties().stream()
                        .map(BeanPropertyDefinition::getRawPrimaryType)
                        .allMatch(each -> each == String.class || ClassUtil.primitiveType(each) != null);
    }

    /** Whether a flat record's JSON is too short to exceed a reader's limits, and has no character that could be half of a pair. */
    static boolean isShortAndPlain(byte[] json) {
        if (json.length > StreamReadConstraints.DEFAULT_MAX_NUM_LEN) {
            return false;
        }
        for (byte each : json) {
            if (each < 0 || each == '\\') {
                return false;
            }
        }
        return true;
    }

    /** Whether a property can be left out although it is not null. */
    static boolean mayOmitValues(Class<?> type) {
        return annotationsOf(type)
                .anyMatch(annotation -> annotation instanceof JsonInclude include
                        && include.value() != JsonInclude.Include.ALWAYS
                        && include.value() != JsonInclude.Include.NON_NULL);
    }

    /** Jackson adds those of a constructor's parameter to the property's. */
    private static Stream<Annotation> annotationsOf(Class<?> type) {
        AnnotatedElement[] parameters = Stream.<Executable[]>of(
                        type.getDeclaredConstructors(), type.getDeclaredMethods())
                .flatMap(Stream::of)
                .flatMap(executable -> Stream.of(executable.getParameters()))
                .toArray(AnnotatedElement[]::new);
        return Stream.concat(
                Stream.<AnnotatedElement[]>of(
                                new AnnotatedElement[] {type},
                                type.getDeclaredFields(),
                                type.getDeclaredMethods(),
                                parameters)
                        .flatMap(Stream::of)
                        .flatMap(element -> Stream.of(element.getAnnotations())),
                Stream.of(type.getInterfaces()).flatMap(JsonFlatRecords::annotationsOf));
    }
}
