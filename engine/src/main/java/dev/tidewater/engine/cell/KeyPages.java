package dev.tidewater.engine.cell;

import java.util.List;

/** Some of a key's pages. */
public record KeyPages(byte[] key, List<Page> pages) {}
