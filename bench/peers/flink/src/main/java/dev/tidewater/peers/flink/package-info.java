/**
 * The metering job on Flink's DataStream API; start with {@link dev.tidewater.peers.flink.FlinkMetering}. Its tuning is
 * in the {@code flink*.properties} files of the module {@code engines}.
 */
package dev.tidewater.peers.flink;
