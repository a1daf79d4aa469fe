package dev.tidewater.peers.flink;

import dev.tidewater.peers.job.MeteringJob;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Writes only a key's last result of each checkpoint, as Tidewater does for each commit. Nothing is held across a
 * barrier, so it needs no state, and no reader could have seen a result before the checkpoint anyway.
 */
final class LatestResults extends AbstractStreamOperator<ProducerRecord<byte[], byte[]>>
        implements OneInputStreamOperator<ProducerRecord<byte[], byte[]>, ProducerRecord<byte[], byte[]>> {
    private final Map<ByteBuffer, ProducerRecord<byte[], byte[]>> held = new HashMap<>();
private final String upsertTopic;

LatestResults(String upsertTopic) { this.upsertTopic = upsertTopic; }

    @Override
    public void processElement(StreamRecord<ProducerRecord<byte[], byte[]>> element) {
        ProducerRecord<byte[], byte[]> record = element.getValue();
        if (record.topic().equals(upsertTopic)) {
            held.put(ByteBuffer.wrap(record.key()), record);
        } else {
            output.collect(element);
        }
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpoint) {
        held.values().forEach(record -> output.collect(new StreamRecord<>(record)));
        held.clear();
    }
}
