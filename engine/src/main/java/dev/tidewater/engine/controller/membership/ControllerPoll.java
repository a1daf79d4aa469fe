package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ControllerLevels;
import dev.tidewater.engine.protocol.FeatureStatus;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Keeps asking the other controllers which feature levels they support. Standbys join nothing, so the control log does not know them. */
public final class ControllerPoll {
    private final LeaderContext context;
    private final ControllerLevels own;
    private final List<Address> others;
    private final Map<Address, Optional<ControllerLevels>> answers = new LinkedHashMap<>();

    /** @param configured may have this controller under another name than it has for itself, and it then asks itself too */
    public ControllerPoll(LeaderContext context, List<Address> configured, ControllerLevels own) {
        Address self = context.exchange().address();
        this.context = context;
        this.own = own;
        this.others =
                configured.stream().filter(address -> !address.equals(self)).toList();
        answers.put(self, Optional.of(own));
        others.forEach(address -> answers.put(address, Optional.empty()));
    }

    public void start() {
        others.forEach(this::ask);
    }

    public ControllerLevels own() {
        return own;
    }

    /** This leader comes first. */
    public List<FeatureStatus.Controller> all() {
        return answers.entrySet().stream()
                .map(answer -> new FeatureStatus.Controller(answer.getKey(), answer.getValue()))
                .toList();
    }

    private void ask(Address controller) {
        Duration timeout = context.settings().failureTimeout();
        context.exchange()
                .call(controller, "", new Request.DescribeLevels(), Response.Levels.class, timeout, result -> {
                    answers.put(
                            controller,
                            result instanceof Result.Ok<Response.Levels>(Response.Levels(ControllerLevels levels))
                                    ? Optional.of(levels)
                                    : Optional.empty());
                    context.ports().loop().schedule(timeout, () -> ask(controller));
                });
    }
}
