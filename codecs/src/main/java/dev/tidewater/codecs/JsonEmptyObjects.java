package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import java.io.IOException;
import java.util.List;

/** Refuses to write <code>{}</code> for an object that has fields, none of which Jackson can see. */
final class JsonEmptyObjects extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;

    private JsonEmptyObjects() {}

    static ObjectMapper refusedIn(ObjectMapper mapper) {
        return JsonMembers.copyOf(mapper)
                .registerModule(new SimpleModule("no empty objects").setSerializerModifier(new JsonEmptyObjects()));
    }

    @Override
    public JsonSerializer<?> modifySerializer(
            SerializationConfig config, BeanDescription bean, JsonSerializer<?> plain) {
        if (!JsonMembers.writesProperties(plain) || plain.properties().hasNext() || bean.findAnyGetter() != null) {
            return plain;
        }
        List<String> fields = JsonMembers.keptFields(bean, config).stream()
                .map(field -> field.getName())
                .toList();
        String why = "Jackson sees none of the fields " + fields + " of "
                + bean.getBeanClass().getName() + "; make them public, give them getters, or use a record";
        return fields.isEmpty()
                ? plain
                : new JsonSerializer<Object>() {
                    @Override
                    public void serialize(Object value, JsonGenerator out, SerializerProvider provider)
                            throws IOException {
                        provider.reportMappingProblem("%s", why);
                    }

                    @Override
                    public void serializeWithType(
                            Object value, JsonGenerator out, SerializerProvider provider, TypeSerializer types)
                            throws IOException {
                        serialize(value, out, provider);
                    }
                };
    }
}
