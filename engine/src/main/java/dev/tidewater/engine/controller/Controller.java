package dev.tidewater.engine.controller;

import dev.tidewater.api.Job;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.graph.GraphOfferer;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.log.ControlLogWriter;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Obstacle;
import dev.tidewater.engine.controller.log.Standby;
import dev.tidewater.engine.controller.log.StandbyHeartbeats;
import dev.tidewater.engine.controller.log.UnansweredWorkers;
import dev.tidewater.engine.controller.log.UnreachedPartitions;
import dev.tidewater.engine.controller.membership.ControllerPoll;
import dev.tidewater.engine.controller.savepoints.Applicants;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.savepoints.Restoration;
import dev.tidewater.engine.controller.savepoints.SavepointSchedule;
import dev.tidewater.engine.controller.storage.ControlRecovery;
import dev.tidewater.engine.controller.storage.EarlierJobs;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.controller.ticks.Ticker;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.BoundedLog;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Lifetime;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.ControllerLevels;
import dev.tidewater.engine.protocol.JobId;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.OwnJob;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.client.Client;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One controller process. It is a standby until it claims the control log, and again once it has been fenced. */
public final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

    /** For so long after the job's end, workers and whoever waits for that can still hear of it. */
    private static final Duration LINGERING = Duration.ofSeconds(10);

    private final Ports ports;
    private final BoundedLog bounds;
    private final Settings settings;
    private final Topics topics;
    private final Job job;
    private final Optional<Origin> origin;
    private final Scaling scaling;
    private final Site site;
    private final List<Address> controllers;
    private final ControllerLevels levels;
    private final RpcEndpoint exchange;
    private final Client client;
    private final Obstacle obstacle;
    private final OwnCode ownCode;
    private final UnansweredWorkers unanswered;
    private final UnreachedPartitions unreached;
    private final StandbyHeartbeats heartbeats;
    private final Applicants applicants;
    private final Ticker ticker;
    private Consumer<Boolean> onVetted = _ -> {};
    private Runnable onEnded = () -> {};
    private boolean isLingering;
    private Optional<SavepointSchedule> savepointSchedule = Optional.empty();
    private Orders orders = Orders.NONE;
    private GraphOfferer offerer;
    private @Nullable Leader leader;

    /** Why it does not serve the job, as a predicate of a sentence. */
    private String waiting = Client.NOT_LEADING;

    private Controller(
            Ports unbounded,
            Settings settings,
            Topics topics,
            Job job,
            List<Address> controllers,
            Optional<Origin> origin,
            Scaling scaling,
            Site site,
            ControllerLevels levels) {
        this.site = site;
        this.controllers = List.copyOf(controllers);
        this.levels = levels;
        this.origin = origin;
        this.bounds = new BoundedLog(unbounded.log(), unbounded.loop());
        this.ports = unbounded.withLog(bounds);
        this.settings = settings;
        this.topics = topics;
        this.job = job.requireWhole();
        this.ownCode = new OwnCode(job, topics, levels.supported());
        this.scaling = scaling;
        this.offerer = new GraphOfferer(ports, topics, job, orders);
        this.exchange = new RpcEndpoint(ports.loop(), ports.network(), ports.random());
        this.unanswered = new UnansweredWorkers(ports.loop(), exchange, settings, topics.job());
        this.unreached = new UnreachedPartitions(ports, settings);
        this.heartbeats = new StandbyHeartbeats(ports, settings);
        this.applicants = new Applicants(ports.loop(), settings, topics.job());
        this.ticker = new Ticker(ports, settings, topics, job, exchange, this.controllers);
        this.obstacle = new Obstacle(ports.loop());
        this.client = new Client(ports.loop(), exchange, ports.random(), settings, controllers).knowing(job);
    }

    /** A controller that changes the job's size and layout only when told to. */
    public static Controller start(Ports ports, Settings settings, String jobName, Job job, List<Address> controllers) {
        return start(
                ports,
                settings,
                jobName,
                job,
                controllers,
                Optional.empty(),
                Scaling.MANUAL,
                Site.UNNAMED,
                ControllerLevels.UNPINNED);
    }

    public static Controller start(
            Ports ports,
            Settings settings,
            String jobName,
            Job job,
            List<Address> controllers,
            Optional<Origin> origin,
            Scaling scaling,
            Site site,
            ControllerLevels levels) {
        return start(ports, settings, new Topics(jobName), job, controllers, origin, scaling, site, levels);
    }

    public static Controller start(
            Ports ports,
            Settings settings,
            Topics topics,
            Job job,
            List<Address> controllers,
            Optional<Origin> origin,
            Scaling scaling,
            Site site,
            ControllerLevels levels) {
        Controller controller =
                new Controller(ports, settings, topics, job, controllers, origin, scaling, site, levels);
        OwnJob.watch(ports, settings, controller.topics, controller.exchange, () -> {});
        controller.standBy();
        controller.client.keepRoutesOf(controller.job);
        return controller;
    }

    public Client client() {
        return client;
    }

    /** Must be called in the turn of the loop that started it. */
    public Controller takingSavepoints(Optional<SavepointSchedule> schedule) {
        savepointSchedule = schedule;
        return this;
    }

    /** Must be called in the turn of the loop that started it. */
    public Controller following(Orders given) {
        orders = given;
        offerer = new GraphOfferer(ports, topics, job, given);
        if (given.graphVersion() > 1) {
            offerer.start(settings, exchange, controllers);
        }
        return this;
    }

    /** Sets who is told, again and again while this is a standby, whether its code could lead the job. */
    public void whenVetted(Consumer<Boolean> listener) {
        onVetted = listener;
    }

    /** The action runs when a job that was created with an end has reached it, and this controller is no longer needed. */
    public void whenEnded(Runnable action) {
        onEnded = action;
    }

    private void linger() {
        if (!isLingering) {
            isLingering = true;
            ports.loop().schedule(LINGERING.plus(settings.failureTimeout().multipliedBy(2)), () -> onEnded.run());
        }
    }

    private Optional<String> obstacleIn(ControlState state) {
        return ownCode.obstacleIn(state)
                .or(() -> orders.until().filter(_ -> state.isCreated()).flatMap(it -> it.obstacleIn(state.layout())));
    }

    /** When the job's last complete savepoint was begun. Empty unless this controller leads, and remembers one. */
    public Optional<Long> lastSavedMillis() {
        return Optional.ofNullable(leader).flatMap(Leader::lastSavedMillis);
    }

    /** Empty unless this controller leads. */
    public Optional<Observation> observe(long lastMillis) {
        return Optional.ofNullable(leader).map(it -> it.observe(lastMillis));
    }

    private void standBy() {
        leader = null;
        ticker.standBy();
        waiting = Client.NOT_LEADING;
        exchange.handleWith(new RpcEndpoint.Handler() {
            /** It only ever says what it waits for, which a node that cannot reach Kafka either may hear too. */
            @Override
            public Optional<String> objectionTo(JobId sender) {
                return exchange.job().filter(sender::contradicts).map(own -> own.objectionTo(sender));
            }

            @Override
            public void onNotice(Message.Notice notice) {
                unanswered.onNotice(notice);
                heartbeats.onNotice(notice);
                applicants.onNotice(notice);
            }

            @Override
            public void onRequest(Request request, Consumer<Response> reply) {
                if (request instanceof Request.DescribeLevels) {
                    reply.accept(new Response.Levels(levels));
                    return;
                }
                String why = obstacle.current()
                        .filter(_ -> !waiting.contains(Client.REFUSES))
                        .map(failure -> Client.NOT_LEADING + ", and " + failure)
                        .orElse(waiting);
                reply.accept(new Response.Declined("the controller at " + exchange.address() + why));
            }
        });
        Standby.start(
                ports,
                settings,
                new Partition(topics.control(), 0),
                obstacle,
                new Standby.Heir() {
                    @Override
                    public void lead(Partition log, ControlState state, long generation) {
                        Controller.this.lead(log, state, generation);
                    }

                    @Override
                    public Optional<String> obstacleIn(ControlState state) {
                        offerer.follow(state);
                        if (state.isCreated()) {
                            bounds.endingAt(state.layout().endsByTopic());
                            ticker.follow(state.layout(), state.tablesOfMembers());
                            if (state.layout().hasEnded()) {
                                linger();
                            }
                        }
                        Optional<String> unfitness = offerer.isAwaitedIn(state)
                                ? ownCode.obstacleToLevelIn(state)
                                : Controller.this.obstacleIn(state);
                        onVetted.accept(unfitness.isEmpty());
                        return unfitness;
                    }

                    @Override
                    public boolean isAwaitedIn(ControlState state) {
                        return offerer.isAwaitedIn(state);
                    }

                    @Override
                    public UnansweredWorkers unanswered() {
                        return unanswered;
                    }

                    @Override
                    public UnreachedPartitions unreached() {
                        return unreached;
                    }

                    @Override
                    public StandbyHeartbeats heartbeats() {
                        return heartbeats;
                    }
                },
                trouble -> trouble.ifPresentOrElse(this::waitBecause, () -> waiting = Client.NOT_LEADING));
    }

    private void waitBecause(String why) {
        if (offerer.isOffering()) {
            waiting = Client.NOT_LEADING + ", and waits for the job to change to its graph"
                    + (why.startsWith(Client.REFUSES) ? ", which " + Client.NEEDS_OLD_CODE : "");
            return;
        }
        if (why.startsWith(Client.REFUSES) && !waiting.endsWith(why)) {
            LOG.error("This controller {}", why);
        }
        waiting = " " + why;
    }

    private void lead(Partition log, ControlState state, long generation) {
        LOG.info("Leading job {} as generation {}", topics.job(), generation);
        if (state.isCreated()) {
            ports.witness().saw(CoverageMark.CONTROLLER_TOOK_OVER);
        }
        obstacle.clear();
        JobId id = new JobId(topics.job(), log.topicId());
        exchange.speakFor(id);
        Lifetime lifetime = new Lifetime(ports);
        ControlLogWriter decisions = new ControlLogWriter(lifetime.ports(), settings, log, state, generation, () -> {
            LOG.warn("Another controller has claimed the job; standing by");
            lifetime.end();
            standBy();
        });
        LeaderContext context = new LeaderContext(
                lifetime.ports(), settings, topics, job, exchange, state, decisions, obstacle, ticker);
        ControlRecovery.ifOrdered(
                context, site, this::obstacleIn, this::waitBecause, () -> begin(context, id, generation));
    }

    private void begin(LeaderContext context, JobId id, long generation) {
        bounds.endingAt(context.state().isCreated() ? context.state().layout().endsByTopic() : Map.of());
        offerer.takeOver(context);
        EarlierJobs.ruleOut(context, site, origin.map(Origin::savepoint), this::waitBecause, () -> {
            waitBecause("is waiting for Kafka to describe the job's topics"
                    + (origin.isEmpty()
                            ? ""
                            : ", or for the store " + ports.store().location() + " to give the savepoint"));
            Creation.ensure(
                    context,
                    site,
                    origin,
                    orders,
                    bounds,
                    levels.wanted(),
                    scaling.followGrowth(),
                    applicants,
                    this::waitBecause,
                    () -> Restoration.claim(
                            context,
                            site,
                            origin,
                            generation,
                            () -> leader = Leader.start(
                                    context,
                                    id,
                                    scaling,
                                    savepointSchedule,
                                    site,
                                    new ControllerPoll(context, controllers, levels),
                                    heartbeats,
                                    generation,
                                    this::linger)));
        });
    }
}
