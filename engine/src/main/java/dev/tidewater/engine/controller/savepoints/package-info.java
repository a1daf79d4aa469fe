/**
 * The leader's part in savepoints. Their manifests and their place in the store are in {@code storage.savepoint}.
 *
 * <p>The {@code SavepointTaker} makes a {@code Cut}, logs it, and has the {@code PartCopier} see it into the store.
 * {@code Restoration} starts a new job from one, which is its {@code Origin}.
 *
 * <p>For example, an operator asks for a savepoint. The leader collects a checkpoint of every range and logs them, which keeps their
 * files from being collected. Workers copy those files, and the leader writes the manifest last.
 */
package dev.tidewater.engine.controller.savepoints;
