/** The journal: writing it under a fence, reading it back, and publishing the outputs that it holds. */
package dev.tidewater.engine.commit;
