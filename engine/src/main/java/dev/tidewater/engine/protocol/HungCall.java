package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A call of the job's code that had not returned after {@link Settings#callTimeout}. Once it is in the control log, no worker with
 * the same code makes it again, and its range is blocked there.
 *
 * @param build of the code that hung
 * @param inTimestamp whether it hung as the record's event time was read, which every range of the partition does
 * @param stack the innermost frames, less the JDK's and the engine's; the worker's log has them all
 * @param fatal whether it did not hang, but has ended two processes
 * @param ahead whether it did that ahead of its turn, on state that earlier calls could still change. Then only that is forbidden
 * @param pauseMillis unless it is 0, the call is run again by itself after this long, since those processes may have been killed
 * @param lifted whether the call may be run after all, so that all that is left is that its record gives no time
 * @param inquiry unless it is 0, ranges that have yet to read the record's time wait before it, and say so under this number. An
 *     earlier build logged none, and its ranges passed the record without its time
 * @param uncopied whether it is decided that the record gives no time, but ranges still wait until the store's copy of the control
 *     state has that too
 */
public record HungCall(
        @Field(1) CallSite site,
        @Field(2) String build,
        @Field(3) boolean inTimestamp,
        @Field(4) long timeoutMillis,
        @Field(5) List<String> stack,
        @Field(value = 60, optional = true) boolean fatal,
        @Field(value = 61, optional = true) boolean ahead,
        @Field(value = 63, optional = true) long pauseMillis,
        @Field(value = 140, optional = true) boolean lifted,
        @Field(value = 150, optional = true) long inquiry,
        @Field(value = 151, optional = true) boolean uncopied) {
    private static final int FRAMES_IN_A_STATUS = 3;

    /** Each key whose view hangs costs a worker, and a reader chooses the keys. */
    private static final int KEYS_THAT_STOP_ALL_VIEWS = 3;

    public static HungCall timeless(CallSite site) {
        return new HungCall(site, "", true, 0, List.of(), false, false, 0, true, 0, false);
    }

    public static HungCall timelessOnceCopied(CallSite site) {
        return new HungCall(site, "", true, 0, List.of(), false, false, 0, true, 0, true);
    }

    /**
     * What stands of it after a retry, and for other builds. Some ranges may have passed the record without its time, and all must agree on
     * which events are late.
     */
    public Optional<HungCall> remainder() {
        if (uncopied) {
            return Optional.of(this);
        }
        return withholdsTime() ? Optional.of(timeless(site)) : Optional.empty();
    }

    /** Whether ranges pass its record without its time. */
    public boolean withholdsTime() {
        return inTimestamp && !isPause() && !inquires() && !uncopied;
    }

    /** Whether it asks if any range has read its record's time. */
    public boolean inquires() {
        return inTimestamp && inquiry != 0;
    }

    /** Whether the other, once logged, would keep nothing more from being run than this does. */
    public boolean covers(HungCall other) {
        return !lifted
                && site.equals(other.site)
                && build.equals(other.build)
                && (inTimestamp || !other.inTimestamp)
                && (!ahead || other.ahead)
                && (!isPause() || (other.isPause() && pauseMillis >= other.pauseMillis));
    }

    /** Whether this is a view, and its code has failed like this for so many of the stage's keys that it is run for none. */
    public boolean stopsAllViews(List<HungCall> standing) {
        return site.isView()
                && standing.stream()
                                .filter(other -> other.build.equals(build))
                                .map(HungCall::site)
                                .filter(other -> other.isView() && other.stage().equals(site.stage()))
                                .distinct()
                                .count()
                        >= KEYS_THAT_STOP_ALL_VIEWS;
    }

    public boolean isPause() {
        return pauseMillis > 0;
    }

    /** The cause, and the ways out other than a skip. */
    public String explain() {
        if (isPause()) {
            return "workers have died in the job's code on %s, perhaps only because they were killed; their logs may say why. It is run again after a pause of %d s, or at once with '%s'"
                    .formatted(site, pauseMillis / 1000, site.retryCommand());
        }
        if (fatal) {
            return "two workers have died in the job's code on %s, where they ran out of memory. Upgrade to code that is mended, or run this code on it again with '%s'"
                    .formatted(site, site.retryCommand());
        }
        String frames = stack.stream().limit(FRAMES_IN_A_STATUS).collect(Collectors.joining(", from "));

        return "the job's code hung on %s, at %s: it had not returned after the call-timeout of %s. Upgrade to code that is mended, or run this code on it again with '%s'"
                .formatted(
                        site,
                        frames.isEmpty() ? "an unknown place" : frames,
                        timeoutMillis % 1000 == 0 ? timeoutMillis / 1000 + " s" : timeoutMillis + " ms",
                        site.retryCommand());
    }
}
