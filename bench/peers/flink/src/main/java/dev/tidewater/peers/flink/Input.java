package dev.tidewater.peers.flink;

import dev.tidewater.examples.metering.Charge;
import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerRecord;
import dev.tidewater.peers.job.Effects;
import dev.tidewater.peers.job.MeteringJob;
import dev.tidewater.peers.job.Stored;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.Value;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** An input record on its way through the shuffle. It writes its own bytes, so Flink uses no reflection on its fields. */
public final class Input implements Value {
    private static final int ABSENT = -1;

    private byte @Nullable [] key;
    private byte @Nullable [] value;
    private int partition;
    private long offset;

    static Input of(ConsumerRecord<byte[], byte[]> record) {
        Input input = new Input();
        input.key = record.key();
        input.value = record.value();
        input.partition = record.partition();
        input.offset = record.offset();
        return input;
    }

    /** For the second shuffle. */
static Input of(ProducerRecord<byte[], byte[]> charge) { Input input = new Input(); input.key = charge.key(); input.value = charge.value(); return input; }

Charge charge() { byte[] bytes = Objects.requireNonNull(value); return Charge.CODEC.decode(bytes, 0, bytes.length); }

/** The benchmark writes the time first, so the source need not parse the rest. A record that has none there moves no watermark. */
long millis() {
long millis = 0;
for (int at = "{\"ts\":".length(); value != null && at < value.length && Character.isDigit(value[at]); at++) { millis = 10 * millis + value[at] - '0'; }
return millis;
}

/** Flink takes no array as a key. Latin-1 makes a string of any bytes, and is the cheapest to decode. */
    String meter() {
        return key == null ? "" : new String(key, StandardCharsets.ISO_8859_1);
    }

    Effects applyTo(MeteringJob job, Stored stored) throws Exception {
        return job.apply(key, value, partition, offset, stored);
    }

    @Override
    public void write(DataOutputView out) throws IOException {
        writeBytes(key, out);
        writeBytes(value, out);
        out.writeInt(partition);
        out.writeLong(offset);
    }

    @Override
    public void read(DataInputView in) throws IOException {
        key = readBytes(in);
        value = readBytes(in);
        partition = in.readInt();
        offset = in.readLong();
    }

    private static void writeBytes(byte @Nullable [] bytes, DataOutputView out) throws IOException {
        out.writeInt(bytes == null ? ABSENT : bytes.length);
        if (bytes != null) {
            out.write(bytes);
        }
    }

    private static byte @Nullable [] readBytes(DataInputView in) throws IOException {
        int length = in.readInt();
        if (length == ABSENT) {
            return null;
        }
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        return bytes;
    }
}
