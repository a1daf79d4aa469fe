package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import java.util.HashSet;
import java.util.Set;

/**
 * Completes the code of the workers that a leader of an earlier release has admitted. That leader logged only what it understood, which
 * leaves out the prints of keys, among other things that later code is vetted by.
 */
public final class AbridgedCode {
    private final LeaderContext context;
    private final Set<Term> asked = new HashSet<>();

    public AbridgedCode(LeaderContext context) {
        this.context = context;
    }

    public void tick() {
        if (context.state().layout().has(Feature.RESTATED_CODE)) {
            context.state()
                    .membersWithAbridgedCode()
                    .filter(member -> asked.add(member.term()))
                    .toList()
                    .forEach(this::ask);
        }
    }

    private void ask(Member member) {
        Term term = member.term();
        context.ask(member.address(), new Request.DescribeCode(term), Response.OwnCode.class, result -> {
            if (!(result instanceof Result.Ok<Response.OwnCode>(Response.OwnCode answer))) {
                asked.remove(term);
            } else if (context.state().findMember(term).isPresent()
                    && !context.state().isOfFormerGraph(term)) {
                context.decisions().decide(new ControlEvent.CodeRestated(term, answer.code()));
            }
        });
    }
}
