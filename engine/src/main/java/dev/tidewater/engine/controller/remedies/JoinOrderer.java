package dev.tidewater.engine.controller.remedies;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.time.SourceTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Logs what an operator tells a join to go by. It is kept with the input of the join's stage, and so lasts as long as the stage. */
final class JoinOrderer {
    private final LeaderContext context;

    JoinOrderer(LeaderContext context) {
        this.context = context;
    }

    Assessment assess(Remedy.OrderJoin remedy) {
        return refusalOf(remedy.stage(), Feature.JOIN_ORDERS)
                .orElseGet(() -> new Assessment.Possible(
                        consequenceOf(remedy), () -> record(remedy.stage(), Optional.of(remedy.order()))));
    }

    Assessment assess(Remedy.WithdrawJoinOrder remedy) {
        String consequence =
                "From now on, stage " + remedy.stage() + " goes by the order in which the job saw its inputs arrive,"
                        + " as if it had never been given an answer. It stops and asks again where an event's row is in doubt or gone.";
        return refusalOf(remedy.stage(), Feature.WITHDRAWN_JOIN_ORDERS)
                .orElseGet(() -> new Assessment.Possible(consequence, () -> record(remedy.stage(), Optional.empty())));
    }

    private Optional<Assessment> refusalOf(String name, Feature needed) {
        List<String> joins = context.job().stages().stream()
                .filter(stage ->
                        stage.tableLookup() != null || !stage.broadcastTables().isEmpty())
                .map(Stage::name)
                .toList();
        if (!joins.contains(name)) {
            return Optional.of(new Assessment.Refused("the job has no stage " + name
                    + " with a join or a broadcast table. Those that have one are " + joins));
        }
        if (!context.state().layout().has(needed)) {
            return Optional.of(new Assessment.Refused(
                    "that takes feature level " + needed.level() + "; see tidewater raise-feature-level"));
        }
        return Optional.empty();
    }

    private String consequenceOf(Remedy.OrderJoin remedy) {
        Stage<?, ?> stage = context.job().stages().get(context.state().layout().numberOf(remedy.stage()));
        List<String> parts = new ArrayList<>();
        if (stage.tableLookup() != null || remedy.order() == JoinOrder.STAMPS) {
            parts.add(ruleOf(remedy));
        }
        if (!stage.broadcastTables().isEmpty()) {
            parts.add(
                    switch (remedy.order()) {
                        case STAMPS -> "A key whose events come out of order goes back to an older broadcast table.";
                        case ARRIVAL ->
                            "Stage " + remedy.stage()
                                    + " sees the latest rows of its broadcast tables, so in a backlog an event sees changes that were made after it.";
                    });
        }
        return String.join(" ", parts);
    }

    private static String ruleOf(Remedy.OrderJoin remedy) {
        String rule = switch (remedy.order()) {
            case STAMPS ->
                "are stamped no later than itself, and those that reached Kafka over "
                        + SourceTime.LONGEST_DELIVERY.toMinutes() + " minutes before it."
                        + " If its sender's clock is behind, it misses changes that were made before it was sent.";
            case ARRIVAL ->
                "reached Kafka before it, even if they were made while its sender held it up."
                        + " A backlog does not show that order. There, an event that is known to be stamped too early sees every change"
                        + " that may have come before it, and the others go by their stamps.";
        };
        return "From now on, an event of stage " + remedy.stage() + " sees the changes that " + rule;
    }

    private void record(String name, Optional<JoinOrder> order) {
        JobTopology layout = context.state().layout();
        int stage = layout.numberOf(name);
        InputState input = layout.inputs().get(stage).state();
        InputState ordered = input.withPast(input.past().withJoinOrder(order));
        context.decisions().decide(new ControlEvent.InputChanged(stage, ordered));
    }
}
