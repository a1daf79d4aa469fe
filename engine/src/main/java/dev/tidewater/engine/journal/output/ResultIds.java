package dev.tidewater.engine.journal.output;

import dev.tidewater.api.Header;
import dev.tidewater.api.Output;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.ArrayList;
import java.util.List;

/** The header of an output {@linkplain Output#withIds with ids}. It is committed with its record, so every copy has the same. */
public final class ResultIds {
    /** The most that an id adds to a record. */
    static final int MAX_BYTES = OutputRecords.sizeOf(of(Long.MAX_VALUE, Long.MAX_VALUE));

    private ResultIds() {}

    /** What each record of an output may take for its id. */
    public static int bytesIn(Output<?, ?> output) {
        return output.hasIds() ? MAX_BYTES : 0;
    }

    /** Readers go by the last header of that name, since a dead letter also keeps those of its input record. */
    static Entry addTo(Entry record, long producerId, long sequence) {
        List<Header> headers = new ArrayList<>(record.headers());
        headers.add(of(producerId, sequence));
        return new Entry(record.key(), record.value(), headers);
    }

    static boolean isOn(Entry record, long producerId, long sequence) {
        return !record.headers().isEmpty() && record.headers().getLast().equals(of(producerId, sequence));
    }

    private static Header of(long producerId, long sequence) {
        return new Header(Output.ID_HEADER, producerId + "-" + sequence);
    }
}
