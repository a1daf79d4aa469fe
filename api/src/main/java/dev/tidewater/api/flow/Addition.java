package dev.tidewater.api.flow;

import org.jspecify.annotations.Nullable;

/** What one record, or several that were combined, make of an aggregate. */
interface Addition<A> {
    A to(@Nullable A soFar);
}
