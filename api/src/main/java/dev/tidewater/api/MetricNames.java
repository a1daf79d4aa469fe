package dev.tidewater.api;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Prometheus's rules for names. A name that broke them would spoil a worker's whole scrape. */
final class MetricNames {
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,99}");
    private static final Pattern RESERVED = Pattern.compile("(.*_)?(total|created|bucket|info)");

    private MetricNames() {}

    static void require(String name, Map<String, String> labels) {
        requireName("metric", name);
        if (RESERVED.matcher(name).matches()) {
            throw new IllegalArgumentException("a metric cannot be called '" + name
                    + "'; leave out its last word, which Prometheus keeps for itself. A counter gets _total anyway");
        }
        labels.keySet().forEach(label -> requireName("label", label));
    }

    static Map<String, String> plus(Map<String, String> labels, String label, String value) {
        Map<String, String> more = new HashMap<>(labels);
        more.put(label, value);
        return more;
    }

    private static void requireName(String kind, String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("a " + kind + " cannot be called '" + name
                    + "'; use up to 100 small letters, digits and underscores, and begin with a letter");
        }
    }
}
