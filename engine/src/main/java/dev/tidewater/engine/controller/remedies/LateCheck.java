package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.journal.output.StampLifetimes;
import java.util.Optional;

/**
 * One more look at a partition that a batch of an ended term may yet reach.
 *
 * @param isLast whether no such batch can arrive any more
 * @param readsRecords whether a broker may have forgotten the producer of one that came since the last look
 */
record LateCheck(boolean isLast, boolean readsRecords) {
    /**
     * Reading all that has been written since is costly, so it is due often enough for a broker to know of any later batch.
     *
     * @param lateSinceMillis no batch has a later stamp, or 0 if none can be on its way
     * @param answeredMillis when the partition last had nothing too much, or 0 if it has never answered
     */
    static Optional<LateCheck> ifDue(
            StampLifetimes lifetimes, String topic, long lateSinceMillis, long answeredMillis, long nowMillis) {
        long rememberedMillis = lifetimes.rememberedFor(topic).toMillis();
        long unseenMillis = nowMillis - answeredMillis;
        boolean isLast = lateSinceMillis == 0
                || nowMillis - lateSinceMillis > lifetimes.of(topic).toMillis();
        boolean isDue = answeredMillis == 0 || (rememberedMillis > 0 && unseenMillis > rememberedMillis / 4);
        return isLast || isDue
                ? Optional.of(new LateCheck(isLast, answeredMillis == 0 || unseenMillis > rememberedMillis))
                : Optional.empty();
    }
}
