package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.ClosingTerms;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.StuckWorkers;
import dev.tidewater.engine.controller.planning.Planning;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Request;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out each confirmed remedy once, and keeps it in force until its handler says that it is spent. */
public final class Remedies {
    private static final Logger LOG = LoggerFactory.getLogger(Remedies.class);

    /** Every assignment carries them all. */
    private static final int MAX_STANDING = 256;

    private final LeaderContext context;
    private final ControlState state;
    private final RecordSkipper skipper;
    private final BelievedTimes beliefs;
    private final HungCalls hungCalls;
    private final OutputResumer resumer;
    private final HarmlessDoubts harmlessDoubts;
    private final PartitionAdopter adopter;
    private final JoinOrderer joinOrderer;
    private final GoneWorkers goneWorkers;
    private final InputResetter resetter;
    private final InputWatch inputWatch;
    private final TombstoneWatch tombstoneWatch;
    private final StoreAcceptor storeAcceptor;
    private final LostTails lostTails;
    private final RepeatedResults repeats;
    private final JournalReplacer journalReplacer;
    private final FeatureLevelRaiser levels;
    private final SchemaRejecter schemas;
    private final GrowthFollower growths;

    public Remedies(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Planning planning,
            ClosingTerms closingTerms,
            StuckWorkers stuck,
            HungCalls hungCalls,
            StoreAcceptor storeAcceptor,
            LostTails lostTails,
            RepeatedResults repeats,
            JournalReplacer journalReplacer,
            SchemaRejecter schemas,
            GrowthFollower growths,
            FeatureLevelRaiser levels) {
        this.levels = levels;
        this.schemas = schemas;
        this.growths = growths;
        this.journalReplacer = journalReplacer;
        this.storeAcceptor = storeAcceptor;
        this.lostTails = lostTails;
        this.repeats = repeats;
        this.hungCalls = hungCalls;
        this.context = context;
        this.state = context.state();
        this.skipper = new RecordSkipper(context, heartbeats, stuck);
        this.beliefs = new BelievedTimes(context, heartbeats);
        this.resumer = new OutputResumer(context, heartbeats, closingTerms, journalReplacer);
        this.harmlessDoubts = new HarmlessDoubts(context, heartbeats, resumer);
        this.goneWorkers = new GoneWorkers(context, heartbeats);
        this.joinOrderer = new JoinOrderer(context);
        this.adopter = new PartitionAdopter(context, journalReplacer);

        InputResets resets = new InputResets(context, heartbeats, planning);
        this.tombstoneWatch = new TombstoneWatch(context);
        this.resetter = new InputResetter(context, resets, tombstoneWatch);
        this.inputWatch = new InputWatch(context, resets);
    }

    /** The caller must hold the answer back until all that has been decided is durable. */
    public void serve(Request.ApplyRemedy request, Consumer<RemedyAnswer> then) {
        earlierAnswer(request)
                .ifPresentOrElse(
                        then,
                        // An assessment may take a while, and a repeat of the request may overtake it.
                        () -> PendingAssessment.ask(
                                answer -> assess(request, answer),
                                assessment -> then.accept(
                                        earlierAnswer(request).orElseGet(() -> conclude(request, assessment)))));
    }

    public void onReport(Report report) {
        growths.onReport(report);
        beliefs.onReport(report);
    }

    public void onGrowthSeen(Message.GrowthSeen offer) {
        growths.onSeen(offer);
    }

    public void tick() {
        inputWatch.tick();
        tombstoneWatch.tick();
        growths.tick();
        harmlessDoubts.tick();
        hungCalls.tick();
        schemas.tick();
        beliefs.tick();
        for (AppliedRemedy applied : state.remedies().standing()) {
            if (isSpent(applied)) {
                context.decisions().decide(new ControlEvent.RemedySpent(applied.nonce()));
                if (applied.remedy() instanceof Remedy.SkipRecord skip) {
                    hungCalls.clear(skip.site());
                }
            }
        }
    }

    /** A handler may ask Kafka first, but must judge by the state as it is when it answers. */
    private void assess(Request.ApplyRemedy request, PendingAssessment then) {
        switch (request.remedy()) {
            case Remedy.SkipRecord skip ->
                beliefs.objectionTo(skip).ifPresentOrElse(then::accept, () -> skipper.assess(skip, then));
            case Remedy.BelieveTime belief -> then.accept(beliefs.assess(belief));
            case Remedy.RetryRecord retry -> then.accept(hungCalls.assess(retry));
            case Remedy.AcceptLoss _ -> then.accept(repeats.assess(lostTails.assess()));
            case Remedy.WorkerGone gone -> then.accept(goneWorkers.assess(gone));
            case Remedy.AcceptStore _ -> storeAcceptor.assess(request.confirmed(), then);
            case Remedy.ReplaceJournal replace -> then.accept(journalReplacer.assess(replace));
            case Remedy.ResumeOutput resume -> resumer.assess(resume, then);
            case Remedy.OrderJoin order -> then.accept(joinOrderer.assess(order));
            case Remedy.WithdrawJoinOrder withdrawal -> then.accept(joinOrderer.assess(withdrawal));
            case Remedy.AdoptPartitions adopt -> then.accept(adopter.assess(adopt));
            case Remedy.RaiseFeatureLevel raise -> then.accept(levels.assess(raise));
            case Remedy.RejectSchema reject -> then.accept(schemas.assess(reject));
            case Remedy.LiftVerdicts lift -> then.accept(schemas.assess(lift));
            case Remedy.FollowInput follow -> then.accept(growths.assess(follow));
            case Remedy.ResetInput reset -> resetter.assess(reset, then);
        }
    }

    /** One that takes effect wholly through its handler's own decisions is spent at once. */
    private boolean isSpent(AppliedRemedy applied) {
        return switch (applied.remedy()) {
            case Remedy.SkipRecord skip -> skipper.isSpent(applied.nonce(), skip);
            case Remedy.BelieveTime belief -> beliefs.isSpent(belief);
            case Remedy.RetryRecord _ -> true;
            case Remedy.AcceptLoss _ -> true;
            case Remedy.WorkerGone _ -> true;
            case Remedy.AcceptStore _ -> true;
            case Remedy.ReplaceJournal _ -> journalReplacer.isSuperseded(applied) || journalReplacer.completeIfReady();
            case Remedy.ResumeOutput _ -> true;
            case Remedy.AdoptPartitions _, Remedy.OrderJoin _, Remedy.WithdrawJoinOrder _ -> true;
            case Remedy.RaiseFeatureLevel _ -> true;
            case Remedy.RejectSchema _, Remedy.LiftVerdicts _ -> true;
            case Remedy.ResetInput _, Remedy.FollowInput _ -> true;
        };
    }

    private Optional<RemedyAnswer> earlierAnswer(Request.ApplyRemedy request) {
        return state.remedies()
                .find(request.nonce())
                .or(() -> state.remedies().standing().stream()
                        .filter(applied -> applied.remedy().equals(request.remedy()))
                        .findFirst())
                .map(applied -> request.confirmed()
                        ? new RemedyAnswer(RemedyAnswer.Kind.APPLIED, applied.consequence())
                        : new RemedyAnswer(
                                RemedyAnswer.Kind.REFUSED,
                                "this remedy was confirmed earlier, and is taking effect. " + applied.consequence()));
    }

    private RemedyAnswer conclude(Request.ApplyRemedy request, Assessment assessment) {
        return switch (assessment) {
            case Assessment.Refused(String reason) -> new RemedyAnswer(RemedyAnswer.Kind.REFUSED, reason);
            case Assessment.Possible _
            when state.remedies().standing().size() >= MAX_STANDING ->
                new RemedyAnswer(
                        RemedyAnswer.Kind.REFUSED,
                        MAX_STANDING + " remedies have yet to take effect; wait until the job has got past some");
            case Assessment.Possible possible
            when !request.confirmed() -> new RemedyAnswer(RemedyAnswer.Kind.UNCONFIRMED, possible.consequence());
            case Assessment.Possible(String consequence, Runnable decide) -> {
                LOG.warn("An operator has confirmed a remedy. {}", consequence);
                long now = context.ports().loop().wallMillis();
                context.decisions()
                        .decide(new ControlEvent.RemedyApplied(
                                new AppliedRemedy(request.nonce(), now, request.remedy(), consequence)));
                decide.run();
                yield new RemedyAnswer(RemedyAnswer.Kind.APPLIED, consequence);
            }
        };
    }
}
