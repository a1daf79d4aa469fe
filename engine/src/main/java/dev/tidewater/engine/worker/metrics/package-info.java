/**
 * What a worker measures of itself, for operators and its log.
 */
package dev.tidewater.engine.worker.metrics;
