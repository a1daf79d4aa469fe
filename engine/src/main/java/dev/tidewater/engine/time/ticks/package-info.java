/**
 * The record of the order in which a job's inputs were written. Kafka keeps no order between topics, so the job takes note of it.
 *
 * <p>Say that a controller finds {@code orders-0} ending at 70 and then the table {@code prices} at 5. A tenth of a second later it finds 73
 * and 6. Each finding is a {@code Tick}. Whoever reads the two ticks, even a day later, knows that orders 70 to 72 arrived between them, and that
 * the table up to offset 6 has every price which was acknowledged before those orders. That holds whatever the senders' clocks said.
 *
 * <p>An {@code EndPoller} finds the {@code TopicEnds} of one topic. Controllers write ticks in {@code controller.ticks}, and workers read them
 * in {@code worker.ticks}. See docs/protocol/ticks.md.
 */
package dev.tidewater.engine.time.ticks;
