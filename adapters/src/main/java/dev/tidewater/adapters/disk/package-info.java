/** Files in a directory, read and written by position from many threads. */
package dev.tidewater.adapters.disk;
