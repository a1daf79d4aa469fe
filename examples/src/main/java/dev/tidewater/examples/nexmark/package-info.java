/**
 * Four queries of NEXMark, the auction benchmark of Tucker, Tufte, Papadimos and Maier, under the numbers and in the
 * forms that Apache Beam made usual (query 11 is Beam's addition). {@link dev.tidewater.examples.nexmark.Queries} has
 * them as flows, and {@link dev.tidewater.examples.nexmark.Batch} as plain loops to check those against.
 */
package dev.tidewater.examples.nexmark;
