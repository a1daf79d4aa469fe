/**
 * The jobs other than metering: for each, its input and a model of what it must answer. The models share no code with
 * the jobs, and know nothing of Kafka but which partition an event went to.
 */
package dev.tidewater.bench.query;
