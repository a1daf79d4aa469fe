/**
 * Whether the store and the journal are still the ones that the control log describes, and still hold what it needs. Nothing
 * here deletes state: it finds out, has workers mend what they can, and tells the operator the rest.
 *
 * <p>For example, somebody deletes a run from the store. The {@code StoreAudit} misses it in its next listing, so no garbage is deleted
 * for now, and a worker that has the file uploads it again.
 */
package dev.tidewater.engine.controller.storage;
