package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.List;

/** Hashes that have one owner before a plan and one after it, who may be the same. */
record Transfer(Range range, Term from, Term to) {
    /** Cuts at the bounds of both layouts, which must be sorted. */
    static List<Transfer> between(List<Placement> current, List<Placement> planned) {
        List<Transfer> transfers = new ArrayList<>();
        for (int old = 0, next = 0; old < current.size(); ) {
            Placement from = current.get(old);
            Placement to = planned.get(next);
            Slice both = from.range().slice().intersect(to.range().slice());
            transfers.add(new Transfer(new Range(to.range().partition(), both), from.owner(), to.owner()));
            old += both.until() == from.range().slice().until() ? 1 : 0;
            next += both.until() == to.range().slice().until() ? 1 : 0;
        }
        return transfers;
    }

    /** The weight of the hashes whose owners differ. */
    static double moved(List<Placement> current, List<Placement> planned, Profile profile) {
        double moved = 0;
        for (Transfer transfer : between(current, planned)) {
            moved += transfer.moves() ? profile.weight(transfer.range()) : 0;
        }
        return moved;
    }

    boolean moves() {
        return from.compareTo(to) != 0;
    }
}
