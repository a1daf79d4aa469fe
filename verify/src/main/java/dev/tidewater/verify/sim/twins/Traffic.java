package dev.tidewater.verify.sim.twins;

import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.verify.sim.world.Dice;
import java.util.List;
import java.util.Optional;

/**
 * The kind of {@link Script} that a recipe gets.
 *
 * @param hasBusyTariffs whether the broadcast table changes all the time, and not just now and then after a quiet second
 * @param hasLateRates whether some changes of the table of {@code joinAsOf} are behind their partition's watermark
 */
record Traffic(Lateness lateness, Senders senders, Growth growth, boolean hasBusyTariffs, boolean hasLateRates) {
    /** What becomes of the uses that are behind their partition's watermark. */
    enum Lateness {
        /** The uses have no event time, and so no watermark. */
        UNTIMED,
        NONE_IS_LATE,
        SET_ASIDE,
        ALLOWED
    }

    /** How the timestamps of records differ from their arrival in Kafka. */
    enum Senders {
        SOUND,
        /** At some moment, one sender of uses falls behind the time of day, and the sender of tariffs may get ahead of it. */
        WRONG_CLOCKS,
        /** Uses are stamped rightly, but now and then they are all held for some seconds. */
        HELD_USES,
        /** The same for the changes of the plans and the tariffs. */
        HELD_CHANGES
    }

    /** A growth that both twins have at the same moment, since it decides which records are late or is aimed at some. */
    enum Growth {
        NONE,
        USES_DOUBLE,
        /** From two partitions to three, which moves keys between the old ones. */
        USES_GAIN_ONE,
        RATES_DOUBLE
    }

    static Traffic draw(Dice dice) {
        Growth growth = dice.chance(0.7) ? Growth.NONE : dice.pick(List.of(Growth.values()));
        return new Traffic(
                dice.pick(List.of(Lateness.values())),
                dice.chance(0.4) ? Senders.SOUND : dice.pick(List.of(Senders.values())),
                growth,
                dice.chance(0.7),
                growth == Growth.RATES_DOUBLE || dice.chance(0.2));
    }

    boolean hasLateUses() {
        return lateness == Lateness.SET_ASIDE || allowsLateness();
    }

    boolean hasEventTime() {
        return lateness != Lateness.UNTIMED;
    }

    boolean allowsLateness() {
        return lateness == Lateness.ALLOWED;
    }

    boolean hasSoundSenders() {
        return senders == Senders.SOUND;
    }

    boolean growsUses() {
        return growth == Growth.USES_DOUBLE || growth == Growth.USES_GAIN_ONE;
    }

    /** What the manual tells an operator with such senders to give to {@code order-join}. */
    Optional<JoinOrder> joinOrder() {
        return switch (senders) {
            case SOUND, HELD_CHANGES -> Optional.empty();
            case WRONG_CLOCKS -> Optional.of(JoinOrder.ARRIVAL);
            case HELD_USES -> Optional.of(JoinOrder.STAMPS);
        };
    }

    /** Whether a topic may grow in only one twin. Which records are late depends on their partitions, and a new join refuses a table that has grown. */
    boolean letsGrow(String topic) {
        return switch (topic) {
            case Script.USES -> !hasLateUses() && !growsUses() && !hasBusyTariffs;
            case Script.PAYMENTS -> !hasLateUses();
            case Script.RATES -> !hasLateRates;
            case Script.PLANS, Script.CUSTOMERS -> true;
            default -> false;
        };
    }
}
