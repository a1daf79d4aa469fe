package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Patience;
import java.util.OptionalLong;
import org.apache.kafka.clients.CommonClientConfigs;

/** How slowly one broker serves one lane: how long its answers take, and what its quotas allow. */
final class Pace {
    /** Kafka's default for {@code request.timeout.ms}. */
    static final int MAX_TIMEOUT_MILLIS = 30_000;

    /** A broker that is asked to wait must give up before we do, so that the connection can be kept. */
    private static final double BROKERS_SHARE = 0.8;

    private static final long FIRST_LONGEST_PAUSE_MILLIS = 30_000;
    private static final int THROTTLED_REQUEST_BYTES = 32 << 10;
    private static final int MAX_REQUEST_BYTES = 1 << 30;

    private final Patience patience = new Patience(MAX_TIMEOUT_MILLIS);
    private final OptionalLong requestTimeoutMillis;
    private final long connectTimeoutMillis;
    private long throttledUntilMillis;
    private long longestPauseMillis = FIRST_LONGEST_PAUSE_MILLIS;
    private boolean wasCutShort;
    private int requestBytes = MAX_REQUEST_BYTES;

    Pace(ClientSettings settings) {
        requestTimeoutMillis = settings.given(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG);
        connectTimeoutMillis = settings.given(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG)
                .orElse(Connections.TIMEOUT_MILLIS);
    }

    /** How long an open socket may be silent. */
    long timeoutMillis(long minMillis) {
        return requestTimeoutMillis.orElseGet(() -> patience.timeoutMillis(minMillis));
    }

    /** It does not grow, so that a path which was cut is found again soon after it is mended. */
    long connectTimeoutMillis() {
        return connectTimeoutMillis;
    }

    /** How long the broker is asked to wait for its replicas. */
    int brokerTimeoutMillis() {
        return (int) (BROKERS_SHARE * timeoutMillis(Connections.TIMEOUT_MILLIS));
    }

    long throttledUntilMillis() {
        return throttledUntilMillis;
    }

    /**
     * The most that a request should carry or ask for. A broker throttles for as long as the excess takes at the quota's
     * rate, and gives nothing at all to a fetch that would exceed it. So under a quota small requests lose no throughput,
     * while large ones stop everything that shares the quota for many seconds.
     */
    int requestBytes() {
        return requestBytes;
    }

    void waited(long millis) {
        patience.waited(millis);
    }

    /**
     * Returns the pause that will be kept. A broker never takes one back, even if the quota is lifted, and a new quota is charged
     * for the ten seconds before it was set. So a pause of minutes is cut short, to see whether it is still meant. Each time that it is,
     * the next lasts twice as long.
     */
    int onAnswer(long nowMillis, int throttleMillis) {
        if (nowMillis >= throttledUntilMillis) {
            longestPauseMillis = wasCutShort ? 2 * longestPauseMillis : FIRST_LONGEST_PAUSE_MILLIS;
            wasCutShort = false;
        }
        int pauseMillis = (int) Math.min(throttleMillis, longestPauseMillis);
        wasCutShort |= pauseMillis < throttleMillis;
        if (pauseMillis > 0) {
            throttledUntilMillis = Math.max(throttledUntilMillis, nowMillis + pauseMillis);
        }
        requestBytes = throttleMillis >= Throttles.NOTICEABLE_MILLIS
                ? THROTTLED_REQUEST_BYTES
                : Math.min(MAX_REQUEST_BYTES, requestBytes + requestBytes / 4);
        return pauseMillis;
    }

    /** The broker has lost its place, so its silence was not slowness. */
    void reset() {
        patience.reset();
        throttledUntilMillis = 0;
    }
}
