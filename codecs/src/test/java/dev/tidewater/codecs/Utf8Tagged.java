package dev.tidewater.codecs;

import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.specific.SpecificRecordBase;
import org.apache.avro.util.Utf8;

/** In the shape that Avro's compiler gives with the string type {@code Utf8}. */
public final class Utf8Tagged extends SpecificRecordBase {
    public static final Schema SCHEMA$ = new Schema.Parser().parse("""
            {"type": "record", "name": "dev.tidewater.codecs.Utf8Tagged", "fields": [
              {"name": "tags", "type": {"type": "array", "items": "string"}}]}""");

    List<Utf8> tags = new ArrayList<>();

    @Override
    public Schema getSchema() {
        return SCHEMA$;
    }

    @Override
    public Object get(int field) {
        return tags;
    }

    @Override
    @SuppressWarnings("unchecked")
    public void put(int field, Object value) {
        tags = (List<Utf8>) value;
    }
}
