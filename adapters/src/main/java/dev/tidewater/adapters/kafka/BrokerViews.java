package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Asks one particular broker what it believes about a topic. The questions that wait for a broker share one request. */
final class BrokerViews {
    private static final long MIN_INTERVAL_MILLIS = 10;

    /** An answer lists every partition of its topics, so large ones are rarer. */
    private static final int PARTITIONS_PER_MILLI = 10;

    private record Question(String topic, Consumer<Result<MetadataResponseData>> then) {}

    private final Connections connections;
    private final Lane lane;
    private final Timers timers;
    private final Map<Endpoint, Inquiry> inquiries = new HashMap<>();

    BrokerViews(Connections connections, Lane lane, Timers timers) {
        this.lane = lane;
        this.connections = connections;
        this.timers = timers;
    }

    /** The answer is to a request that is sent after this call, never to one that is already on its way. */
    void ask(Endpoint broker, String topic, Consumer<Result<MetadataResponseData>> then) {
        inquiries.computeIfAbsent(broker, Inquiry::new).waiting.add(new Question(topic, then));
    }

    void dispatch() {
        List.copyOf(inquiries.values()).forEach(Inquiry::sendIfDue);
    }

    private final class Inquiry {
        private final Endpoint broker;
        private final List<Question> waiting = new ArrayList<>();
        private boolean inFlight;
        private long dueMillis;

        Inquiry(Endpoint broker) {
            this.broker = broker;
        }

        void sendIfDue() {
            if (inFlight || waiting.isEmpty()) {
                return;
            }
            if (timers.nowMillis() < dueMillis) {
                timers.wakeBy(dueMillis);
                return;
            }
            inFlight = true;
            List<Question> sent = new ArrayList<>(waiting);
            waiting.clear();
            List<String> topics = sent.stream().map(Question::topic).distinct().toList();
            connections.send(
                    broker,
                    lane,
                    MetadataRequest.Builder.forTopicNames(topics, false),
                    Connections.TIMEOUT_MILLIS,
                    MetadataResponse.class,
                    result -> receive(sent, result.map(MetadataResponse::data)));
        }

        private void receive(List<Question> sent, Result<MetadataResponseData> result) {
            inFlight = false;
            if (result instanceof Result.Ok<MetadataResponseData>(MetadataResponseData view)) {
                // So that each of many questions finds its partition at once.
                view.topics()
                        .forEach(topic -> topic.partitions()
                                .sort(Comparator.comparingInt(MetadataResponsePartition::partitionIndex)));
                int partitions = view.topics().stream()
                        .mapToInt(topic -> topic.partitions().size())
                        .sum();
                dueMillis = timers.nowMillis() + Math.max(MIN_INTERVAL_MILLIS, partitions / PARTITIONS_PER_MILLI);
            } else {
                // Those that wait for this broker would only fail in their turn, seconds later.
                sent.addAll(waiting);
                waiting.clear();
            }
            sent.forEach(question -> question.then().accept(result));
        }
    }
}
