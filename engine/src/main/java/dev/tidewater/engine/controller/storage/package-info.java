/**
 * Whether the store and the journal are still the ones that the control log describes, and still hold what it needs. Nothing
 * here deletes state: it finds out, has workers mend what they can, and tells the operator the rest.
 */
package dev.tidewater.engine.controller.storage;
