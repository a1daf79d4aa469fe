package dev.tidewater.peers.job;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * What one input record does. Nothing has happened until the peer applies it.
 *
 * @param head the new head record, or null to leave it alone
 * @param pages those that changed; an empty one is to be deleted
 */
public record Effects(byte @Nullable [] head, Map<Long, byte[]> pages, List<ProducerRecord<byte[], byte[]>> outputs) {}
