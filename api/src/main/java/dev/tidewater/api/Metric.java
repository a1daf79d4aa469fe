package dev.tidewater.api;

import java.util.Map;

/** A figure of the job's own, which each worker exports beside Tidewater's. Declare it once, as a constant. */
public sealed interface Metric permits Counter, Gauge {
    /** Workers export it behind the prefix {@code tidewater_user_}. */
    String name();

    /** One line for whoever reads the metrics. */
    String help();

    /** Metrics of one name with different labels are counted apart. */
    Map<String, String> labels();
}
