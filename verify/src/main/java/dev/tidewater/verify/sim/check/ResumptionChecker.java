package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.world.Coverage;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Violation;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * P1 and P5 for outputs that an operator resumes: no more records are duplicated or lost than the operator was told, and
 * nobody is asked to choose while the broker knows the answer.
 */
public final class ResumptionChecker {
    private static final Pattern LISTED = Pattern.compile("\n  (?:And (\\d+) more)?");
    private static final Pattern PRICE = Pattern.compile("may (duplicate|lose) up to (\\d+) record");

    private record Writer(String topic, int partition, long producerId) {}

    private final Coverage coverage;
    private final SimKafka kafka;
    private final ExactlyOnceChecker exactlyOnce;
    private final Set<Writer> resumed = new HashSet<>();

    /** The leader's own resumptions can come right behind those of an order, so these are counted by what the operator was told. */
    private long orderedResumptions;

    public ResumptionChecker(Coverage coverage, SimKafka kafka, ExactlyOnceChecker exactlyOnce) {
        this.coverage = coverage;
        this.kafka = kafka;
        this.exactlyOnce = exactlyOnce;
    }

    public void onDecision(ControlEvent event) {
        if (event instanceof ControlEvent.RemedyApplied(AppliedRemedy applied)
                && applied.remedy() instanceof Remedy.ResumeOutput remedy) {
            allow(remedy, applied.consequence());
            orderedResumptions = LISTED.matcher(applied.consequence())
                    .results()
                    .mapToLong(line -> line.group(1) == null ? 1 : Long.parseLong(line.group(1)))
                    .sum();
        } else if (!(event instanceof ControlEvent.OutputResumed(Term _, Resumption resumption))) {
            orderedResumptions = 0;
        } else if (orderedResumptions > 0) {
            orderedResumptions--;
            requireNeeded(resumption);
            Partition partition = resumption.partition();
            resumed.add(new Writer(partition.topic(), partition.index(), resumption.producerId()));
        }
    }

    /** Whether an operator has had this producer go on in this partition. No remedy excuses what another repeats. */
    public boolean hasResumed(Partition partition, long producerId) {
        return resumed.contains(new Writer(partition.topic(), partition.index(), producerId));
    }

    private void allow(Remedy.ResumeOutput remedy, String consequence) {
        Matcher price = PRICE.matcher(consequence);
        if (!price.find()) {
            throw new Violation("P1", "the operator was not told the price of " + remedy + ": " + consequence);
        }
        long records = Long.parseLong(price.group(2));
        if (price.group(1).equals("lose")) {
            coverage.reached(Situation.OUTPUT_SKIPPED);
            exactlyOnce.allowLosses(remedy.topic(), records);
        } else {
            coverage.reached(Situation.OUTPUT_RESENT);
            exactlyOnce.allowRepeats(remedy.topic(), records);
        }
        if (consequence.contains("refuses a record")) {
            coverage.reached(Situation.REFUSED_RECORD_SKIPPED);
        }
        if (consequence.contains("stay lost")) {
            coverage.reached(Situation.OUTPUT_RESUMED_AFTER_A_LOST_TAIL);
        }
        if (consequence.contains("fail over")) {
            coverage.reached(Situation.LIVE_WORKERS_OUTPUT_RESUMED);
        }
    }

    private void requireNeeded(Resumption resumption) {
        Partition partition = resumption.partition();
        if (resumption.floor().topicId().equals(kafka.idOf(partition.topic()))
                && kafka.partitions(partition.topic())
                        .get(partition.index())
                        .hasRememberedSince(resumption.producerId(), resumption.floor())) {
            throw new Violation("P5", "the broker knew the producer, but an operator had to order " + resumption);
        }
    }
}
