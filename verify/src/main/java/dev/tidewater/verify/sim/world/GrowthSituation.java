package dev.tidewater.verify.sim.world;

/** What the runs in which a job follows its input to more partitions must get into, or they would prove little. */
public enum GrowthSituation {
    FOLLOWED_BY_ITSELF,
    TOLD_THAT_ALL_PRODUCERS_HAD_LEARNT,
    FOLLOWED_ON_AN_ORDER,
    GREW_AGAIN_BEFORE_PRODUCERS_HAD_LEARNT,
    KEYS_CAME_BACK,
    SENT_BY_A_BRIEF_NUMBER,
    KEY_SENT_TO_AN_EARLIER_PARTITION_AGAIN,
    SOURCES_JOINED_AT_DIFFERENT_OFFSETS,
    STRAY_REJECTED,
    RESTORED_WITH_SEVERAL_SOURCES,
    RESTORED_FROM_BEFORE_THE_GROWTH
}
