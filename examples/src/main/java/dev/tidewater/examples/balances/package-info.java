/** A job whose keys can be of any size. {@code tidewater bench large-key} runs it. */
package dev.tidewater.examples.balances;
