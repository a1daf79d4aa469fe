package dev.tidewater.verify.sim.cluster;

/** What the {@code Nemesis} may do. A fault that has one victim can be aimed at any step of the protocol. */
public enum Fault {
    KILL,
    /** A kill that closes no connections. */
    POWER_LOSS,
    /** Often past the failure timeout, so that a zombie returns. */
    PAUSE,
    KILL_OLD_OWNER,
    KILL_NEW_OWNER,
    KILL_BOTH_OWNERS,
    KILL_A_THIRD,
    KILL_ALL_WORKERS,
    /** SIGTERM for some workers or all, with a deadline that may be too short. Each is started again once it has exited. */
    TERMINATE_WORKERS,
    KILL_CONTROLLER,
    KILL_EVERYTHING,
    /** A standby takes over, and then two think that they lead. */
    PAUSE_CONTROLLER,
    /** Starts a second worker under the id of one that still runs. */
    IMPOSTOR,
    CUT_OLD_FROM_NEW_OWNER,
    CUT_FROM_CONTROLLERS,
    CUT_FROM_PEERS,
    CUT_FROM_KAFKA,
    CUT_FROM_STORE,
    CUT_FROM_EVERYTHING,
    /** Keeps an owner from learning that it is fenced, while readers and peers can still reach it. */
    KEEP_OWNER_IN_THE_DARK,
    SPLIT_NETWORK,
    FALSE_DISCONNECT,
    FLAKY_NETWORK,
    FLAKY_KAFKA,
    /** Distant brokers or a late follower. Nothing fails, but everything takes long. */
    SLOW_KAFKA,
    /** A client quota pauses the calls of some machines. */
    KAFKA_QUOTA,
    LOSE_BROKER,
    PAUSE_BROKER,
    /** Replication stops, and then the leader is lost with its tail. */
    LOSE_BROKER_WITH_TAIL,
    /** A broker loses its partitions without hearing of it, and goes on answering from logs that no longer grow. */
    DEPOSE_BROKER,
    /** One partition of an output, or of a topic between stages, fails, freezes or is slow. */
    STALL_OUTPUT_PARTITION,
    /** Something that is not Tidewater writes to a journal or to the control log. */
    FOREIGN_RECORDS,
    STORE_DOWN,
    FLAKY_STORE,
    FLIP_STORED_BITS,
    /** Runs vanish from the store or are cut short. A backup brings back those that no worker has uploaded again. */
    LOSE_OBJECTS,
    /** A machine's store is swapped for an empty one, or for an old copy. */
    WRONG_STORE,
    /** One machine is denied the processor, has a slow or hung disk, or reaches some brokers late or not at all. */
    SLOW_MACHINE,
    DISK_FULL,
    /** A disk has room for only a part of what it holds, or for none. */
    DISK_TOO_SMALL,
    FLAKY_DISKS,
    FLIP_LOCAL_BITS,
    SLOW_TASKS,
    CLOCK_JUMP,
    /** The job's function throws for a while. */
    BREAK_JOB
}
