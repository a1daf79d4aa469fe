package dev.tidewater.engine.controller.placement;

/** The weights that a worker may end up with. The room between them is what lets ranges stay whole. */
record LoadBounds(double floor, double aim, double ceiling) {
    static LoadBounds narrow(double share) {
        return new LoadBounds(0.78 * share, share, 1.08 * share);
    }

    /**
     * For when the narrow band has the input read too often. Its ceiling is just over 9/8, the lowest with which any number
     * of partitions above that of the workers can be read at most 1.5 times; journal/decisions/placement.md works it out.
     */
    static LoadBounds wide(double share) {
        return new LoadBounds(0.6 * share, share, 1.127 * share);
    }

    /** For a job that is behind. A worker clears its backlog only with the time that it has to spare, so a few percent matter. */
    static LoadBounds tight(double share) {
        return new LoadBounds(0.96 * share, share, 1.02 * share);
    }

    /** Narrower than usual, so that more workers share the recovery. */
    static LoadBounds ofFailover(double share) {
        return new LoadBounds(0.78 * share, share, 1.05 * share);
    }

    /** Very wide, because load comes first: state only has to fit the disks. */
    static LoadBounds ofSize(double share) {
        return new LoadBounds(0, 1.1 * share, 1.3 * share);
    }

    double slack() {
        return ceiling - aim;
    }

    /** A weight too small to be worth a cut or a move. */
    double sliver() {
        return slack() / 4;
    }

    /** More than rounding can add to a weight. */
    double rounding() {
        return slack() / 100;
    }
}
