package dev.tidewater.verify.sim.world;

/** What can happen to records that a job's own topics take only in parts. */
public enum PartSituation {
    COMMIT_IN_PARTS,
    DECISIONS_IN_PARTS,
    COMMIT_COMPLETED_AFTER_FENCE,
    PART_REPEATED
}
