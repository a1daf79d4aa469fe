package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.LastCall;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls in which workers have lately died, as one leader has heard of them. One death says little, since any call can be the
 * one that meets a full heap or a kill. A call in which memory has run out twice is stopped. Any other deaths may be kills, which
 * must only cost time, so they pause the call, for twice as long with each.
 */
final class Deaths {
    private static final Logger LOG = LoggerFactory.getLogger(Deaths.class);
    private static final int MAX_REMEMBERED = 256;
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(10);
    private static final int MAX_DOUBLINGS = 8;

    private record Death(long nonce, CallSite site, LastCall call) {
        boolean isInTheCallOf(Death other) {
            return site.equals(other.site)
                    && call.build().equals(other.call.build())
                    && call.inTimestamp() == other.call.inTimestamp()
                    && call.ahead() == other.call.ahead();
        }

        /** A reader can name a new key each time, so a stage's views count as one call. */
        boolean ranOutOfMemoryLike(Death other) {
            boolean inOneView = site.isView()
                    && other.site.isView()
                    && site.stage().equals(other.site.stage())
                    && call.build().equals(other.call.build());
            return call.exhausted() && other.call.exhausted() && (inOneView || isInTheCallOf(other));
        }

        HungCall stopping(long pauseMillis) {
            return new HungCall(
                    site,
                    call.build(),
                    call.inTimestamp(),
                    0,
                    List.of(),
                    true,
                    call.ahead(),
                    pauseMillis,
                    false,
                    nonce,
                    false);
        }
    }

    /** Those that have stopped a record or a timer keep only their nonces, so that one which is retried starts afresh. */
    private final LinkedHashMap<Long, Optional<Death>> byNonce = new LinkedHashMap<>();

    /** Returns the call if it is now to be stopped or paused. */
    Optional<HungCall> add(long nonce, CallSite site, LastCall call) {
        Death death = new Death(nonce, site, call);
        if (byNonce.putIfAbsent(nonce, Optional.of(death)) != null) {
            return Optional.empty();
        }
        LOG.warn(
                "A worker's last process {} in the job's code, on {}",
                call.exhausted() ? "ran out of memory" : "ended",
                site);
        if (byNonce.size() > MAX_REMEMBERED) {
            byNonce.pollFirstEntry();
        }
        if (all().filter(death::ranOutOfMemoryLike).count() >= 2) {
            if (!site.isView()) {
                byNonce.replaceAll((_, each) -> each.filter(other -> !death.ranOutOfMemoryLike(other)));
            }
            return Optional.of(death.stopping(0));
        }
        long times = all().filter(death::isInTheCallOf).count();
        return times < 2
                ? Optional.empty()
                : Optional.of(death.stopping(FIRST_PAUSE.toMillis() << Math.min(times - 2, MAX_DOUBLINGS)));
    }

    private Stream<Death> all() {
        return byNonce.values().stream().flatMap(Optional::stream);
    }
}
