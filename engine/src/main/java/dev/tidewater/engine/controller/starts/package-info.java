/**
 * Finds the offsets at which a stage begins to read its topic, in a new job or when an upgrade adds it.
 *
 * <p>For example, a job is created with {@code --start} and a time. That is a {@code StartAt}, and the {@code InputSurvey} asks Kafka for
 * each partition's first offset at that time.
 */
package dev.tidewater.engine.controller.starts;
