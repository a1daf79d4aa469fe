package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather;
import org.junit.jupiter.api.Test;

class SavepointWithoutJournalTest extends StagedTallies {
    @Test
    void aSavepointThatCannotBeCutDoesNotHoldUpTheJournalsReplacement() {
        cluster.kafka().empty(Cluster.TOPICS.journal());
        senders.touchEveryKey();
        await(() -> problems().contains("replace-journal"));
        operator.client().save("", _ -> {});
        world.timeline().runFor(Timeline.SECONDS);

        operator.client().remedy(new Remedy.ReplaceJournal(), true, _ -> {});
        world.timeline().runFor(10 * Timeline.SECONDS);

        assertThat(problems()).doesNotContain("journal");
        serveEveryKey();
    }

    @Test
    void norDoesOneWhosePartsAreStillInTheOldJournal() {
        Runnable mend = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
        senders.touchEveryKey();
        world.timeline().runFor(Timeline.SECONDS);
        operator.client().save("", _ -> {});
        world.timeline().runFor(2 * Timeline.SECONDS);
        cluster.controllers().forEach(Machine::losePower);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        world.timeline().runFor(30 * Timeline.SECONDS);
        mend.run();
        cluster.controllers().forEach(cluster::boot);
        world.timeline().runFor(10 * Timeline.SECONDS);
        await(() -> problems().contains("replace-journal"));

        operator.client().remedy(new Remedy.ReplaceJournal(), true, _ -> {});
        world.timeline().runFor(30 * Timeline.SECONDS);

        assertThat(problems()).doesNotContain("journal");
        serveEveryKey();
    }

    @Test
    void norDoesOneWhosePartsNoWorkerIsLeftToCopy() {
        world.timeline().runFor(120 * Timeline.SECONDS);
        Runnable mend = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
        operator.client().save("", _ -> {});
        world.timeline().runFor(2 * Timeline.SECONDS);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.workers().forEach(Machine::losePower);
        mend.run();
        cluster.workers().forEach(cluster::boot);
        await(() -> problems().contains("replace-journal"));
        world.timeline().runFor(10 * Timeline.SECONDS);

        operator.client().remedy(new Remedy.ReplaceJournal(true), true, _ -> {});
        world.timeline().runFor(30 * Timeline.SECONDS);

        assertThat(problems()).doesNotContain("journal");
        serveEveryKey();
    }

    private String problems() {
        return operator.status().orElseThrow().problems().toString();
    }
}
