package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Puts all the questions of one kind that wait for a broker into one request, with one in flight at a time. Equal questions share
 * their answer. A question is always answered by a request that left after it was asked.
 *
 * @param <Q> what is asked about a partition
 * @param <A> the answer
 */
final class SharedRequests<Q, A> {
    record Question<Q>(Leader leader, Q about) {
        Partition partition() {
            return leader.partition();
        }
    }

    /** One of Kafka's requests that take a list of partitions. */
    interface Kind<Q, A> {
        /** @param questions no two are about the same partition */
        void send(Endpoint broker, Collection<Question<Q>> questions, Consumer<Result<Map<Partition, Result<A>>>> then);

        /** Whether a question may join a request that has so many already. */
        default boolean mayJoin(Q first, int count, Q next) {
            return true;
        }
    }

    private final Kind<Q, A> kind;
    private final Map<Endpoint, Map<Question<Q>, List<Consumer<Result<A>>>>> waiting = new HashMap<>();
    private final Set<Endpoint> inFlight = new HashSet<>();

    SharedRequests(Kind<Q, A> kind) {
        this.kind = kind;
    }

    void add(Leader leader, Q about, Consumer<Result<A>> then) {
        askersOf(new Question<>(leader, about)).add(then);
    }

    void dispatch() {
        if (waiting.isEmpty()) {
            return;
        }
        for (Endpoint broker : List.copyOf(waiting.keySet())) {
            if (inFlight.add(broker)) {
                send(broker, takeOneRequest(broker));
            }
        }
    }

    private List<Consumer<Result<A>>> askersOf(Question<Q> question) {
        return waiting.computeIfAbsent(question.leader().broker(), _ -> new LinkedHashMap<>())
                .computeIfAbsent(question, _ -> new ArrayList<>());
    }

    private Map<Question<Q>, List<Consumer<Result<A>>>> takeOneRequest(Endpoint broker) {
        SequencedMap<Question<Q>, List<Consumer<Result<A>>>> taken = new LinkedHashMap<>();
        Set<Partition> named = new HashSet<>();
        takeAll(broker).forEach((question, askers) -> {
            boolean fits = taken.isEmpty()
                    || kind.mayJoin(taken.firstEntry().getKey().about(), taken.size(), question.about());
            if (fits && named.add(question.partition())) {
                taken.put(question, askers);
            } else {
                askersOf(question).addAll(askers);
            }
        });
        return taken;
    }

    private Map<Question<Q>, List<Consumer<Result<A>>>> takeAll(Endpoint broker) {
        Map<Question<Q>, List<Consumer<Result<A>>>> all = waiting.remove(broker);
        return all == null ? Map.of() : all;
    }

    private void send(Endpoint broker, Map<Question<Q>, List<Consumer<Result<A>>>> asked) {
        kind.send(broker, asked.keySet(), result -> {
            inFlight.remove(broker);
            // After a failure, those that wait for this broker would only fail in their turn, seconds later.
            Map<Question<Q>, List<Consumer<Result<A>>>> failing =
                    result instanceof Result.Failed ? takeAll(broker) : Map.of();
            answer(asked, result);
            answer(failing, result);
        });
    }

    private void answer(Map<Question<Q>, List<Consumer<Result<A>>>> asked, Result<Map<Partition, Result<A>>> result) {
        asked.forEach((question, askers) -> {
            Result<A> answer = Answers.derive(result, answers -> shareOf(question.partition(), answers));
            askers.forEach(asker -> asker.accept(answer));
        });
    }

    private Result<A> shareOf(Partition partition, Map<Partition, Result<A>> answers) {
        Result<A> answer = answers.get(partition);
        return answer == null ? Answers.unavailable("Kafka's answer left out " + partition) : answer;
    }
}
