package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The remedies that operators have confirmed, oldest first.
 *
 * @param standing those that are still in force; every assignment carries them
 * @param spent the latest of the others, so that a repeated request is recognised
 */
public record LoggedRemedies(
        @Field(1) List<AppliedRemedy> standing, @Field(2) List<AppliedRemedy> spent) {
    static final LoggedRemedies NONE = new LoggedRemedies(List.of(), List.of());

    private static final int MAX_SPENT = 100;

    public Optional<AppliedRemedy> find(long nonce) {
        return all().filter(applied -> applied.nonce() == nonce).findFirst();
    }

    public boolean hasSkipped(CallSite site) {
        return all().anyMatch(applied -> skips(applied, site));
    }

    public List<CallSite> skipped() {
        return all().map(AppliedRemedy::remedy)
                .flatMap(remedy -> remedy instanceof Remedy.SkipRecord skip ? Stream.of(skip.site()) : Stream.empty())
                .toList();
    }

    /** Whether a skip has been confirmed and has yet to take effect. */
    public boolean isSkipping(CallSite site) {
        return standing.stream().anyMatch(applied -> skips(applied, site));
    }

    private static boolean skips(AppliedRemedy applied, CallSite site) {
        return applied.remedy() instanceof Remedy.SkipRecord skip && skip.site().equals(site);
    }

    private Stream<AppliedRemedy> all() {
        return Stream.concat(standing.stream(), spent.stream());
    }

    LoggedRemedies with(AppliedRemedy applied) {
        return new LoggedRemedies(
                Stream.concat(standing.stream(), Stream.of(applied)).toList(), spent);
    }

    LoggedRemedies withSpent(long nonce) {
        return new LoggedRemedies(
                standing.stream().filter(applied -> applied.nonce() != nonce).toList(),
                Stream.concat(spent.stream().skip(spent.size() < MAX_SPENT ? 0 : 1), find(nonce).stream())
                        .toList());
    }
}
