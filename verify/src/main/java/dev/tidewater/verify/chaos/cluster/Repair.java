package dev.tidewater.verify.chaos.cluster;

import java.io.IOException;
import java.util.List;

/** Ends a fault. */
public interface Repair {
    void run() throws IOException;

    static Repair ofAll(List<Repair> repairs) {
        return () -> {
            for (Repair repair : repairs) {
                repair.run();
            }
        };
    }
}
