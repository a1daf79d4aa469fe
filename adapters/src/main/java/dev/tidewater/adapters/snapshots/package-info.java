/** The snapshot store, in a shared directory or an S3 bucket. {@link Stores#open} picks one by its location. */
package dev.tidewater.adapters.snapshots;
