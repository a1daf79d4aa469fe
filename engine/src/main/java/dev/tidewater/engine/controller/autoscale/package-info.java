/**
 * When a job should change its size or its layout by itself. Each policy is a small state machine that is told the time and
 * some figures, and gives advice; the controller acts on it. A new leader starts them afresh, which only makes them wait longer.
 */
package dev.tidewater.engine.controller.autoscale;
