/** What a run saw, as files of gzipped JSON lines that can be checked again later. */
package dev.tidewater.verify.chaos.record;
