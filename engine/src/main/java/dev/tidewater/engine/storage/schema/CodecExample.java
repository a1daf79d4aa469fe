package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.storage.schema.CodecPrint.Place;
import dev.tidewater.engine.storage.schema.JobSchema.Formats;
import dev.tidewater.engine.wire.Field;

/**
 * What a codec wrote for one of its {@linkplain dev.tidewater.api.Codec#examples examples}.
 *
 * @param part counts the codecs in that place which are hand-written or give examples, since a wrapper may hold several
 * @param hex the bytes
 */
public record CodecExample(
        @Field(1) Place place,
        @Field(2) int part,
        @Field(3) String name,
        @Field(4) Formats formats,
        @Field(5) String hex) {
    /** Whether both are of one codec, in any of its versions. */
    boolean hasTheCodecOf(CodecExample other) {
        return place.equals(other.place) && part == other.part;
    }

    boolean hasTheValueOf(CodecExample other) {
        return hasTheCodecOf(other) && name.equals(other.name);
    }

    /** Whether both are one value in one format. Their bytes may still differ, as they do if the codec adds a salt. */
    boolean repeats(CodecExample other) {
        return hasTheValueOf(other) && formats.written().equals(other.formats.written());
    }
}
