package dev.tidewater.node.config;

import java.util.List;

/**
 * What one source says about one option.
 *
 * @param origin where a person would find it, such as {@code TIDEWATER_JOB} or {@code 'job' at grid.yaml:3}
 */
record Setting(List<String> values, String origin) {}
