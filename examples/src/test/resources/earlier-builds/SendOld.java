import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments BOOTSTRAP TOPIC: creates the topic, and sends each line's key and value with a timestamp in 1970, which kcat cannot do. */
class SendOld {
    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
        try (Admin admin = Admin.create(settings)) {
            NewTopic topic = new NewTopic(arguments[1], 2, (short) 1)
                    .configs(Map.of("retention.ms", "-1", "message.timestamp.after.max.ms", "120000"));
            admin.createTopics(List.of(topic)).all().get();
        }
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                String[] record = line.split("\t", 2);
                producer.send(new ProducerRecord<>(arguments[1], null, 1L, record[0], record[1])).get();
            }
        }
    }
}
