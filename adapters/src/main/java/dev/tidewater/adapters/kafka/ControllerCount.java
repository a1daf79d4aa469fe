package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreatePartitionsResponse;

/**
 * Asks Kafka's controller how many partitions a topic has. No broker can know of more. Brokers answer every query themselves, so this is
 * a request to grow the topic to one partition, which can change no topic. The controller refuses it, and says what the topic has.
 * See journal/bugs/bug-SK1-misplaced-record-waits-for-a-silent-broker.md.
 */
final class ControllerCount {
    private static final Pattern REFUSAL = Pattern.compile(" (?:already|currently) has (\\d{1,9}) partition");

    private ControllerCount() {}

    /** Any other answer than that refusal gives no count. */
    static void ask(Connections connections, Endpoint through, String topic, Consumer<OptionalInt> then) {
        CreatePartitionsRequestData data = new CreatePartitionsRequestData()
                .setTimeoutMs(Connections.BROKER_TIMEOUT_MILLIS)
                .setValidateOnly(true);
        data.topics().add(new CreatePartitionsTopic().setName(topic).setCount(1).setAssignments(null));
        connections.send(
                through,
                Lane.ADMIN,
                new CreatePartitionsRequest.Builder(data),
                Connections.TIMEOUT_MILLIS,
                CreatePartitionsResponse.class,
                result -> then.accept(countIn(result)));
    }

    private static OptionalInt countIn(Result<CreatePartitionsResponse> result) {
        if (!(result instanceof Result.Ok<CreatePartitionsResponse>(CreatePartitionsResponse response))) {
            return OptionalInt.empty();
        }
        return response.data().results().stream()
                .filter(topic -> topic.errorCode() == Errors.INVALID_PARTITIONS.code())
                .flatMap(topic ->
                        REFUSAL.matcher(String.valueOf(topic.errorMessage())).results())
                .mapToInt(match -> Integer.parseInt(match.group(1)))
                .findFirst();
    }
}
