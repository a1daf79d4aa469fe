/**
 * One range at work.
 *
 * <p>{@code RangeTask} is an epoch's life. While it is open, its {@code RangeProcessor} connects the order of calls, which
 * {@code worker.order} decides, with the state that they use.
 *
 * <p>For example, the sequencer says that an event is next. The {@code CallWindow} calls the job, which misses in the cache, so the window
 * loads the page and starts later events meanwhile. When the call has ended, {@code CallEffects} adds its writes and outputs to the next
 * commit, and {@code RangeCheckpoints} seals them with the range's new offset. Had the job thrown, the {@code FailurePolicy} would have
 * written a dead letter or blocked the range.
 */
package dev.tidewater.engine.worker.task;
