package check;

import static check.Tape.*;

import check.Cluster.Node;
import java.util.*;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Runs the utility job under load and faults through the changes of a long life. {@link ChangeJudge} judges them all by the same rules. */
final class Changes {
    private static final List<String> ALL = List.of("storm", "growth", "graph", "growth", "restore", "trims");

    private final Run run;
    private final Cluster cluster;
    private final Clients clients;
    private final Customers customers;

    Changes(Run run) {
        this.run = run;
        cluster = run.cluster;
        clients = run.clients;
        customers = new Customers(clients);
    }

    /** Takes "changes" or "changes=NAME,NAME". */
    void run(String choice, int stormSeconds) throws Exception {
        Thread load = takeOverFromAGroup();
        boolean alive = run.calm("at the start");
        for (String change : choice.contains("=") ? List.of(choice.split("=", 0)[1].split(",")) : ALL) {
            if (alive) {
                note("phase", change);
                switch (change) {
                    case "storm" -> run.storm(stormSeconds).forEach(Run::join);
                    case "growth" -> grow(stormSeconds / 2);
                    case "graph" -> changeGraph();
                    case "restore" -> restore();
                    case "trims" -> trim();
                    default -> throw new IllegalArgumentException("there is no change " + change);
                }
                alive = run.calm("after the change " + change);
            }
        }
        note("phase", "end");
        customers.sending = false;
        Run.join(load);
        run.awaitAnswers();
        customers.closeTime();
        run.awaitAnswers();
        if (alive && run.calm("at the end")) {
            run.awaitSilence(Customers.outputs(), 12);
            note("finished", "utility");
            clients.admin
                    .listConsumerGroupOffsets("tidewater." + cluster.job)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .forEach((partition, committed) ->
                            write("group", partition.topic(), partition.partition(), committed.offset()));
        }
    }

    /** Returns the thread that sends. It begins before the job does, so that neither the earliest nor the latest offsets are right. */
    private Thread takeOverFromAGroup() throws Exception {
        run.faults.awaitKafka(240);
        Map<String, String> settings = Map.of("min.insync.replicas", "2", "message.timestamp.after.max.ms", "120000");
        for (String topic : List.of("usage", "calls", "plans", "audited")) {
            create(new NewTopic(topic, Clients.PARTITIONS, (short) 3).configs(settings));
        }
        create(new NewTopic("tariffs", 1, (short) 3)
                .configs(Map.of("min.insync.replicas", "2", "cleanup.policy", "compact")));
        customers.sendHistory();
        run.awaitAnswers();
        Map<TopicPartition, OffsetAndMetadata> read = new HashMap<>();
        clients.ends(Clients.partitions("usage"))
                .forEach((partition, end) -> read.put(partition, new OffsetAndMetadata(end)));
        insist(() -> clients.admin.alterConsumerGroupOffsets("old", read).all().get());
        cluster.controllerOptions.addAll(List.of("--start", "usage=group:old"));
        Thread load = spawn("load", customers::load);
        cluster.nodes().forEach(Node::start);
        spawn("watch", clients::watch);
        run.startJob();
        // The senders stamp each record as they send it, and the faults hold up deliveries.
        orderByStamps("planned");
        spawn("follow", customers::follow);
        return load;
    }

    private void orderByStamps(String stage) {
        String order = "{\"stage\":\"" + stage + "\",\"by\":\"stamps\",\"confirm\":true}";
        if (!await(120, () -> clients.order("order-join", order).code() == 200)) {
            note("harness-error", "stage " + stage + " could not be told to go by stamps");
        }
    }

    private void create(NewTopic topic) {
        insist(() -> {
            if (!clients.admin.listTopics().names().get().contains(topic.name())) {
                clients.admin.createTopics(List.of(topic)).all().get();
            }
        });
    }

    private static void insist(Task request) {
        for (long end = now() + 120_000_000; true; sleep(500)) {
            try {
                request.run();
                return;
            } catch (Exception e) {
                if (now() > end) {
                    throw new IllegalStateException(e);
                }
            }
        }
    }

    /** From 6 partitions to 9, and then to 18, in a move and a storm. If the job asks whether it has missed a number, the answer is no. */
    private void grow(int stormSeconds) {
        int count = customers.partitions == Clients.PARTITIONS ? 9 : 2 * customers.partitions;
        run.faults.move();
        Customers.INPUTS.forEach(topic -> insist(() -> {
            if (clients.admin
                            .describeTopics(List.of(topic))
                            .allTopicNames()
                            .get()
                            .get(topic)
                            .partitions()
                            .size()
                    < count) {
                clients.admin
                        .createPartitions(Map.of(topic, NewPartitions.increaseTo(count)))
                        .all()
                        .get();
            }
        }));
        note("grown", count);
        customers.partitions = count;
        List<Thread> storm = run.storm(stormSeconds);
        spawn("operator", () -> {
            for (; customers.partitions == count; sleep(2000)) {
                if (clients.status.path("coded_problems").toString().contains("input-grew")) {
                    Customers.INPUTS.forEach(
                            stage -> clients.order("follow-input", "{\"stage\":\"" + stage + "\",\"confirm\":true}"));
                }
            }
        });
        storm.forEach(Run::join);
    }

    /** As docs/changing-the-graph.md says for other machines. One old worker is killed at about the moment of the change. */
    private void changeGraph() {
        await(60, () -> clients.order("rescale", "{\"workers\":3}").code() == 200);
        run.calm("before the graph changes");
        List<Node> old = new ArrayList<>(run.faults.active());
        Node victim = run.faults.any(old);
        old.add(run.faults.leader());
        cluster.version = 2;
        cluster.nodes().stream().filter(node -> !old.contains(node)).forEach(Changes::restartOnTheNewGraph);
        await(60, () -> clients.status.path("spares").size() >= 2 || customers.lastAudit > 0);
        sleep(run.random.nextInt(1500));
        run.faults.blow(victim, run.faults.any(List.of("kill-empty", "kill", "pause-long")), "trap");
        if (!await(180, () -> customers.lastAudit > 0)) {
            note(
                    "broken",
                    "PR92: three minutes after the new nodes started, the new stage has had no result: "
                            + clients.status.path("health"));
        }
        old.forEach(Changes::restartOnTheNewGraph);
    }

    private static void restartOnTheNewGraph(Node node) {
        node.kill();
        node.version = 2;
        node.start();
    }

    private void restore() {
        cluster.controllerOptions.clear();
        new Takeover(run).run();
    }

    /** An hour and a minute pass for every node while the job is down, with records unread between its stages. Once those topics are trimmed, all disks are lost. */
    private void trim() throws Exception {
        List<TopicPartition> between = clients.admin.listTopics().names().get().stream()
                .filter(topic -> topic.startsWith("tidewater." + cluster.job + ".to."))
                .flatMap(topic -> Clients.partitions(topic).stream())
                .toList();
        // Only what is written by now will be old enough to go, and a new job reads no call until it has loaded the
        // plans.
        if (!await(120, () -> !clients.ends(between).containsValue(0L))) {
            note("harness-error", "some partitions between stages have nothing to trim: " + clients.ends(between));
        }
        // The senders' clocks stay where they are, so the job will find them an hour slow.
        orderByStamps("usage");
        note("fault", "kill every worker and controller, for an hour (trap)");
        cluster.nodes().forEach(Node::kill);
        // The dead workers' last batches may still be on their way to the other replicas.
        sleep(3000);
        Map<TopicPartition, Long> old = clients.ends(between);
        cluster.all.forEach(node -> node.shiftClock(3660));
        cluster.nodes().forEach(Node::start);
        try (var consumer = Clients.consumer()) {
            run.calm("an hour later");
            // Workers say what may go after five minutes, and the leader looks every five.
            boolean trimmed =
                    await(660, () -> !consumer.beginningOffsets(between).containsValue(0L));
            Map<TopicPartition, Long> starts = consumer.beginningOffsets(between);
            boolean keptTheRest = between.stream().allMatch(partition -> starts.get(partition) <= old.get(partition));
            note(
                    trimmed && keptTheRest ? "trimmed" : "broken",
                    "PR94: the topics between stages begin at " + starts + ", and are an hour old up to " + old);
        }
        run.disaster();
    }
}
