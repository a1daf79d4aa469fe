package dev.tidewater.codecs;

import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.specific.SpecificRecordBase;

/** In the shape that Avro's compiler gives. */
public final class Tick extends SpecificRecordBase {
    public static final Schema SCHEMA$ = SchemaBuilder.record("Tick")
            .namespace(Tick.class.getPackageName())
            .fields()
            .requiredLong("count")
            .endRecord();

    private long count;

    @Override
    public Schema getSchema() {
        return SCHEMA$;
    }

    @Override
    public Object get(int field) {
        return count;
    }

    @Override
    public void put(int field, Object value) {
        count = (Long) value;
    }
}
