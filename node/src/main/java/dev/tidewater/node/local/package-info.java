/**
 * A cluster on one machine. Its processes outlive the command that starts them, so all that is known of it is in its
 * directory:
 *
 * <pre>
 * cluster.json   how it was set up, and its processes
 * jars/          copies of the job's jars, which its nodes run
 * logs/ID.log    what each process printed
 * kafka/         the broker's data, unless the cluster uses another Kafka
 * store/         snapshots, unless it uses another store
 * workers/ID/    a worker's cache, which may be deleted whenever that worker is not running
 * </pre>
 */
package dev.tidewater.node.local;
