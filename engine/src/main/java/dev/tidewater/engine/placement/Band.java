package dev.tidewater.engine.placement;

/** The weights that a worker may end up with. The room between them is what lets ranges stay whole. */
record Band(double floor, double aim, double ceiling) {
    static Band ofLoad(double share) {
        return new Band(0.78 * share, share, 1.08 * share);
    }

    /** Narrower, so that more workers share the recovery. */
    static Band ofFailover(double share) {
        return new Band(0.78 * share, share, 1.05 * share);
    }

    /** Wide, because load comes first: state only has to fit the disks. */
    static Band ofSize(double share) {
        return new Band(0, 1.1 * share, 1.3 * share);
    }

    double slack() {
        return ceiling - aim;
    }

    /** A weight too small to be worth a cut or a move. */
    double sliver() {
        return slack() / 4;
    }
}
