/**
 * The state backend that keeps cells in pages. The rest of a worker knows it only through {@code worker.state}.
 *
 * <p>Memory knows a key's cells only between certain names. Reading outside them is a <em>miss</em>, which parks the
 * call until a page has been loaded. What is loaded only fills gaps, so it never replaces a newer write, and
 * "not fetched" is never mistaken for "absent". A written page stays in memory until a snapshot holds its writes.
 *
 * <p>For example, a call reads slot 7 of a key, and a page from 5 to 10 is loaded. Meanwhile an earlier call of that key writes slot 6.
 * When the page comes, it fills the names around slot 6, and leaves that write as it is.
 */
package dev.tidewater.engine.worker.cache;
