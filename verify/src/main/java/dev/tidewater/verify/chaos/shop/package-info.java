/**
 * The job that {@code tidewater chaos --job shop} runs. It is written on the public API alone, and nodes load it from this
 * module's jar as they would a user's. Its outputs are words. What comes before a {@code " | "} follows from the input, and
 * what comes after it may differ from run to run.
 */
package dev.tidewater.verify.chaos.shop;
