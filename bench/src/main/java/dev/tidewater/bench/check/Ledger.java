package dev.tidewater.bench.check;

import dev.tidewater.bench.oracle.Event;
import dev.tidewater.bench.oracle.History;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The accounts of the meters in some partitions, each at a fixed index. One thread sends, and one other receives. */
public final class Ledger {
    private final int[] meters;
    private final int[] partitions;
    private final Account[] accounts;
    private final Timeline timeline;
    private final Findings findings;
    private @Nullable SecondStage secondStage;

    /** The meters' numbers must be in rising order. */
    public Ledger(int[] meters, int partitionCount, History history, Findings findings) {
        this.meters = meters;
        this.findings = findings;
        this.timeline = new Timeline(partitionCount);
        this.partitions = Arrays.stream(meters)
                .map(meter -> MeterKeys.partition(meter, partitionCount))
                .toArray();
        this.accounts = IntStream.range(0, meters.length)
                .mapToObj(index -> new Account(meters[index], partitions[index], history, timeline, findings))
                .toArray(Account[]::new);
    }

    public int size() {
        return meters.length;
    }

    public int meter(int index) {
        return meters[index];
    }

    /** Negative if the meter is not in this ledger. */
    public int indexOf(int meter) {
        return Arrays.binarySearch(meters, meter);
    }

    public int partition(int index) {
        return partitions[index];
    }

    public Timeline timeline() {
        return timeline;
    }

    /** Prepares to check HTTP reads of one meter. Must be called before anything is sent. */
    public Reads watch(int index) {
        return accounts[index].watch();
    }

    /** Says that the job has had so many days of every meter's history. Must be called after {@link #watch}, before anything is sent. */
    public void expectImported(int days) {
        Arrays.stream(accounts).parallel().forEach(account -> account.expectImported(days));
    }

    /** Says that a reading is answered only once its account's result covers it too. Must be called before anything is sent. */
    public void passReadingsTo(SecondStage stage) {
        secondStage = stage;
    }

    public void sending(int index, Event event, long scheduledMicros, long nowMicros) {
        SecondStage next = event instanceof Event.Reading ? secondStage : null;
        Sent sent = new Sent(event, scheduledMicros, next == null ? 1 : 2);
        accounts[index].sending(sent, nowMicros);
        if (next != null) {
            next.sending(meters[index], sent, partitions[index], timeline);
        }
    }

    public void receivedUsage(int partition, byte @Nullable [] key, byte @Nullable [] value, long nowMicros) {
        try {
            account(partition, key).received(Results.usage(value), nowMicros);
        } catch (IOException e) {
            malformed("usage", partition, key, e);
        }
    }

    public void receivedNotice(int partition, byte @Nullable [] key, byte @Nullable [] value, long nowMicros) {
        try {
            account(partition, key).received(Results.notice(value), nowMicros);
        } catch (IOException e) {
            malformed("notices", partition, key, e);
        }
    }

    /** Reports what is still open, once both threads have ended. */
    public void settle() {
        for (Account account : accounts) {
            account.settle();
        }
    }

    private Account account(int partition, byte @Nullable [] key) throws IOException {
        int index = indexOf(MeterKeys.meter(key));
        if (index < 0 || partitions[index] != partition) {
            throw new IOException("no such meter belongs in that partition");
        }
        return accounts[index];
    }

    private void malformed(String topic, int partition, byte @Nullable [] key, IOException why) {
        String keyText = key == null ? "none" : new String(key, StandardCharsets.UTF_8);
        findings.add("a record of " + topic + "-" + partition + " with key " + keyText + ": " + why.getMessage());
    }
}
