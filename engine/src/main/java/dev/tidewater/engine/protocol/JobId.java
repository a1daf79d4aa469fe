package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.wire.Field;

/**
 * Tells a job from every other, by what each node can find out without asking a peer.
 *
 * @param controlLog differs for a job of the same name on another Kafka, and for an earlier job of the name. It is unknown
 *     until Kafka has answered
 */
public record JobId(@Field(1) String name, @Field(2) TopicId controlLog) {
    /** Whether the two are known to be of different jobs. */
    public boolean contradicts(JobId other) {
        return !name.equals(other.name) || controlLog.contradicts(other.controlLog);
    }

    /** Why a controller of this job has nothing to do with a sender, as the predicate of a sentence. */
    public String objectionTo(JobId sender) {
        if (!name.equals(sender.name)) {
            return "runs the job " + name + ", not " + sender.name + "; check --controllers";
        }
        if (sender.controlLog.equals(TopicId.UNKNOWN)) {
            return "does not answer a node that has not found the job's control log in Kafka; check --bootstrap and --topic-prefix";
        }
        return "runs another job called " + name + ": its control log has the id " + controlLog + ", not "
                + sender.controlLog
                + ". Either that topic was deleted and created again, or one of --bootstrap, --topic-prefix and --controllers is wrong";
    }
}
