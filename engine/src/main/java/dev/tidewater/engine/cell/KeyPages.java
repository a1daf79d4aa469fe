package dev.tidewater.engine.cell;

import dev.tidewater.engine.wire.Field;
import java.util.List;

/** Some of a key's pages. */
public record KeyPages(@Field(1) byte[] key, @Field(2) List<Page> pages) {}
