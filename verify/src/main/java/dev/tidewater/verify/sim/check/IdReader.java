package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Header;
import dev.tidewater.api.Output;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.world.Coverage;
import java.util.HashMap;
import java.util.Map;

/** Drops repeats by their ids, as the documents tell readers to. What it lets through must keep every promise. */
public final class IdReader {
    /** What a run with ids must get into. */
    public enum Mark {
        REPEAT_DROPPED_BY_ITS_ID
    }

    private record Writer(Partition partition, String name) {}

    private final Coverage coverage;
    private final Map<Writer, Long> highest = new HashMap<>();

    public IdReader(Coverage coverage) {
        this.coverage = coverage;
    }

    public boolean drops(Partition partition, Entry record) {
        return record.headers().reversed().stream()
                .filter(header -> header.name().equals(Output.ID_HEADER))
                .findFirst()
                .map(Header::text)
                .filter(id -> isRepeat(partition, id))
                .isPresent();
    }

    private boolean isRepeat(Partition partition, String id) {
        int dash = id.lastIndexOf('-');
        Writer writer = new Writer(partition, id.substring(0, dash));
        long number = Long.parseLong(id.substring(dash + 1));
        if (number <= highest.getOrDefault(writer, -1L)) {
            coverage.reached(Mark.REPEAT_DROPPED_BY_ITS_ID);
            return true;
        }
        highest.put(writer, number);
        return false;
    }
}
