package dev.tidewater.verify.chaos.cluster;

import java.io.IOException;

/** Ends a fault. */
interface Repair {
    void run() throws IOException;
}
