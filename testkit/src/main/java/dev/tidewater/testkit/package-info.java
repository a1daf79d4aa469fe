/**
 * Runs a job inside a unit test. Start with {@link dev.tidewater.testkit.JobHarness}:
 *
 * <pre>{@code
 * JobHarness harness = JobHarness.start(Clicks::job, Disruption.MOVE);
 * harness.input("clicks", Codecs.STRING, Codecs.STRING).send("ann", "/home").send("ann", "/cart");
 * assertEquals(List.of(Map.entry("ann", 1L), Map.entry("ann", 2L)), harness.take(COUNTS));
 * }</pre>
 */
package dev.tidewater.testkit;
