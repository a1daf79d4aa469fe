package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Ledger;
import dev.tidewater.bench.check.Reads;
import dev.tidewater.bench.engine.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Reads a sample of meters over HTTP, one at a time. The sample is small, so that each is read again and again. */
final class HttpReads {
    private static final int METERS_PER_LANE = 16;
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final HttpClient http;
    private final Credentials credentials;
    private final List<Reads> sample = new ArrayList<>();
    private final AtomicLong answered = new AtomicLong();
    private final AtomicLong failed = new AtomicLong();
    private final AtomicLong slowestMicros = new AtomicLong();
    private final URI keys;
    private int turn;

    HttpReads(URI keys, List<Ledger> ledgers, Credentials credentials) {
        this.http = credentials.newHttpClient();
        this.credentials = credentials;
        this.keys = keys;
        for (Ledger ledger : ledgers) {
            IntStream.range(0, Math.min(METERS_PER_LANE, ledger.size()))
                    .forEach(index -> sample.add(ledger.watch(index)));
        }
    }

    long answered() {
        return answered.get();
    }

    /** A read may fail; only a wrong answer is a finding. */
    long failed() {
        return failed.get();
    }

    /** Since this was last called. */
    long takeSlowestMillis() {
        return slowestMicros.getAndSet(0) / 1000;
    }

    void step() throws InterruptedException {
        Thread.sleep(PAUSE);
        turn = (turn + 1) % sample.size();
        long startMicros = WallClock.micros();
        (read(sample.get(turn)) ? answered : failed).incrementAndGet();
        slowestMicros.accumulateAndGet(WallClock.micros() - startMicros, Math::max);
    }

    void close() {
        http.shutdownNow();
    }

    private boolean read(Reads meter) throws InterruptedException {
        HttpRequest request =
                credentials.request(keys.resolve(meter.key())).timeout(TIMEOUT).build();
        try {
            HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
            switch (response.statusCode()) {
                case 200 -> meter.found(response.body());
                case 404 -> meter.notFound();
                default -> {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
