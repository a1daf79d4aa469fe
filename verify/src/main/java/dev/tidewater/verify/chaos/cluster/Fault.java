package dev.tidewater.verify.chaos.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A harm, and whom it is aimed at. */
record Fault(Harm harm, Target target) {
    enum Harm {
        /** It comes back with the disk that it had, an empty one or an older one. */
        KILL,
        /** As {@link #KILL}, but it always comes back with an empty disk. */
        WIPE,
        /** For longer than the failure timeout, so that it returns as a zombie. */
        PAUSE,
        /** SIGTERM, after which a worker drains and exits, unless other faults stop it. */
        TERMINATE,
        FLIP_BITS,
        FILL_DISK,
        CUT_FROM_WORKERS,
        CUT_FROM_CONTROLLERS,
        CUT_FROM_KAFKA,
        CUT_FROM_STORE,
        CUT_FROM_ALL,
        TAKE_DOWN,
        SLOW_DOWN;

        boolean needsSandbox() {
            return this == FILL_DISK || name().startsWith("CUT");
        }
    }

    enum Target {
        A_WORKER(false),
        A_THIRD_OF_THE_WORKERS(false),
        ALL_WORKERS(false),
        OLD_OWNER(true),
        NEW_OWNER(true),
        BOTH_OWNERS(true),
        LEADER(true),
        ALL_CONTROLLERS(false),
        A_BROKER(false),
        ALL_BROKERS(false),
        STORE(false);

        /** Whether a move is started for the fault to hit. Any other fault meets moves by chance. */
        final boolean inMove;

        Target(boolean inMove) {
            this.inMove = inMove;
        }
    }

    /** Every fault that makes sense, once. */
    static List<Fault> deck() {
        List<Fault> deck = new ArrayList<>();
        for (Target target : Target.values()) {
            harmsTo(target).forEach(harm -> deck.add(new Fault(harm, target)));
        }
        return deck;
    }

    /** These are apart from the deck, so that a seed deals the same faults as ever unless they are asked for. */
    static List<Fault> terminations() {
        return Stream.of(Target.values())
                .filter(target -> harmsTo(target).contains(Harm.KILL) && target != Target.A_BROKER)
                .map(target -> new Fault(Harm.TERMINATE, target))
                .toList();
    }

    /** Apart from the deck for the same reason. */
    static List<Fault> disasters() {
        return List.of(
                new Fault(Harm.WIPE, Target.ALL_WORKERS),
                new Fault(Harm.WIPE, Target.BOTH_OWNERS),
                new Fault(Harm.WIPE, Target.A_BROKER),
                new Fault(Harm.KILL, Target.ALL_CONTROLLERS),
                new Fault(Harm.PAUSE, Target.ALL_CONTROLLERS),
                new Fault(Harm.CUT_FROM_ALL, Target.LEADER),
                new Fault(Harm.PAUSE, Target.ALL_BROKERS),
                new Fault(Harm.CUT_FROM_ALL, Target.ALL_BROKERS));
    }

    private static List<Harm> harmsTo(Target target) {
        return switch (target) {
            case A_WORKER, OLD_OWNER, NEW_OWNER ->
                List.of(
                        Harm.KILL,
                        Harm.PAUSE,
                        Harm.FLIP_BITS,
                        Harm.FILL_DISK,
                        Harm.CUT_FROM_WORKERS,
                        Harm.CUT_FROM_CONTROLLERS,
                        Harm.CUT_FROM_KAFKA,
                        Harm.CUT_FROM_STORE,
                        Harm.CUT_FROM_ALL);
            case A_THIRD_OF_THE_WORKERS, ALL_WORKERS, BOTH_OWNERS, A_BROKER ->
                List.of(Harm.KILL, Harm.PAUSE, Harm.CUT_FROM_ALL);
            case LEADER -> List.of(Harm.KILL, Harm.PAUSE, Harm.CUT_FROM_WORKERS, Harm.CUT_FROM_KAFKA);
            case STORE -> List.of(Harm.TAKE_DOWN, Harm.SLOW_DOWN, Harm.FLIP_BITS);
            case ALL_CONTROLLERS, ALL_BROKERS -> List.of();
        };
    }
}
