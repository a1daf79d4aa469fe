/**
 * Operators, windows and joins, which compile to the stages of {@link dev.tidewater.api} and use nothing else.
 *
 * <pre>{@code
 * Pipeline pipeline = new Pipeline();
 * pipeline.from(Job.reading("clicks", Codecs.STRING, CLICK).eventTime(CLICK_TIME))
 *         .filter(click -> !click.isRobot())
 *         .keyBy(Click::page, Codecs.STRING, CLICK)
 *         .window(Windows.tumbling(Duration.ofMinutes(1)))
 *         .aggregate("views", Aggregate.count())
 *         .map(views -> views.startMillis() + " " + views.value())
 *         .to(VIEWS);
 * return pipeline.job();
 * }</pre>
 *
 * <p>A {@link dev.tidewater.api.flow.Flow} has the operators without state, which run within their stage. A
 * {@link dev.tidewater.api.flow.KeyedFlow} has those with state. Each of these takes a name, from which its state, its
 * timers and its internal topic get theirs, so that other changes to the code leave them alone.
 *
 * <p>Every function given here follows the rules of a {@link dev.tidewater.api.KeyedFunction}: it may be called more than
 * once for a record, so it has no effects of its own and keeps nothing in fields.
 */
package dev.tidewater.api.flow;
