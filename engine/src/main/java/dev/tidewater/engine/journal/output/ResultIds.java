package dev.tidewater.engine.journal.output;

import dev.tidewater.api.Header;
import dev.tidewater.api.Output;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The header of an output {@linkplain Output#withIds with ids}. It is committed with its record, so every copy has the same. */
public final class ResultIds {
    /** The most that an id adds to a record. */
    static final int MAX_BYTES = OutputRecords.sizeOf(of(writerOf(Long.MAX_VALUE, ""), Long.MAX_VALUE));

    private ResultIds() {}

    /** What each record of an output may take for its id. */
    public static int bytesIn(Output<?, ?> output) {
        return output.hasIds() ? MAX_BYTES : 0;
    }

    /**
     * Names a term to readers. A producer id is unique only within one Kafka, and a mirrored topic also holds the results of a job
     * that ran on another. So the name ends with a hash of the job's instance.
     */
    public static String writerOf(long producerId, String instance) {
        return producerId + "." + HexFormat.of().toHexDigits(instance.hashCode());
    }

    /** Readers go by the last header of that name, since a dead letter also keeps those of its input record. */
    static Entry addTo(Entry record, String writer, long sequence) {
        List<Header> headers = new ArrayList<>(record.headers());
        headers.add(of(writer, sequence));
        return new Entry(record.key(), record.value(), headers);
    }

    static boolean isOn(Entry record, long producerId, long sequence) {
        return !record.headers().isEmpty() && isId(record.headers().getLast(), producerId, sequence);
    }

    private static boolean isId(Header header, long producerId, long sequence) {
        return header.name().equals(Output.ID_HEADER)
                && header.text().startsWith(producerId + ".")
                && header.text().endsWith("-" + sequence);
    }

    private static Header of(String writer, long sequence) {
        return new Header(Output.ID_HEADER, writer + "-" + sequence);
    }
}
