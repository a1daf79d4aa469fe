/**
 * Samples a job's inputs before it is created, to find another client's partitioner or a table whose topic has gained partitions.
 *
 * <p>Such a topic has a key's older records on
 * one partition and its newer ones on another. The controller sorts the older part of the topic by its keys' present partitions, and each
 * range reads its share of that before it reads Kafka.
 *
 * <p>For example, a table grew from 2 partitions to 4, and a key's old row lies in partition 1 while its events go to 3. The range of
 * partition 3 is given that row before it reads the key's newer ones.
 */
package dev.tidewater.engine.controller.tables;
