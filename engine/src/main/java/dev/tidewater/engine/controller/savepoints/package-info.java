/**
 * The leader's part in savepoints. Their manifests and their place in the store are in {@code engine.savepoint}.
 *
 * <p>The {@code SavepointTaker} makes a {@code Cut}, logs it, and has the {@code PartCopier} see it into the store.
 * {@code Restoration} starts a new job from one, which is its {@code Origin}.
 */
package dev.tidewater.engine.controller.savepoints;
