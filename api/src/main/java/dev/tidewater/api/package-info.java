/**
 * Everything that a job's author needs. A job is a keyed function over one Kafka topic:
 *
 * <pre>{@code
 * static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
 * static final Output<String, String> COUNTS = Output.upserts("counts", Codecs.STRING, Codecs.STRING);
 *
 * Job.reading("clicks", Codecs.STRING, Codecs.BYTES)
 *         .writing(COUNTS)
 *         .process((user, click, context) -> {
 *             long count = context.state(COUNT).orElse(0L) + 1;
 *             context.state(COUNT).set(count);
 *             context.emit(COUNTS, user, Long.toString(count));
 *         });
 * }</pre>
 */
package dev.tidewater.api;
