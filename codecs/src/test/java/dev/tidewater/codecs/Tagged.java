package dev.tidewater.codecs;

import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.specific.SpecificRecordBase;

/** In the shape that Avro's compiler gives by default. */
public final class Tagged extends SpecificRecordBase {
    public static final Schema SCHEMA$ = new Schema.Parser().parse("""
            {"type": "record", "name": "dev.tidewater.codecs.Tagged", "fields": [
              {"name": "tags", "type": {"type": "array", "items": "string"}}]}""");

    List<CharSequence> tags = new ArrayList<>();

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
        tags = (List<CharSequence>) value;
    }
}
