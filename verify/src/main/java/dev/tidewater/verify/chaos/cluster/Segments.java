package dev.tidewater.verify.chaos.cluster;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads a broker's files, since Kafka's consumer does not show who wrote a batch. */
final class Segments {
    private Segments() {}

    /** It is 0 if the partition's directory has no batch of that producer. */
    static long endOfLastBatch(Path partition, long producerId) {
        long end = 0;
        try (DirectoryStream<Path> segments = Files.newDirectoryStream(partition, "*.log")) {
            for (Path segment : segments) {
                try (FileRecords records = FileRecords.open(segment.toFile(), false)) {
                    for (RecordBatch batch : records.batches()) {
                        end = batch.producerId() == producerId ? Math.max(end, batch.nextOffset()) : end;
                    }
                }
            }
            return end;
        } catch (IOException | KafkaException _) {
            // The broker has changed a file meanwhile. No gap follows this offset, so nothing is confirmed until the
            // next look.
            return Long.MAX_VALUE;
        }
    }
}
