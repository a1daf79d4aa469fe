/**
 * What the metering job must answer, written from its specification and sharing no code with the job. The examples'
 * tests have that specification as code, in {@code LiteralMeter}.
 *
 * <p>A {@link dev.tidewater.bench.oracle.Meter} stores only the slots that live traffic wrote. The rest of its 3,360
 * are derived from the run's seed when needed, so a million meters with full history fit in a few hundred megabytes.
 */
package dev.tidewater.bench.oracle;
