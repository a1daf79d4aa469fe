package dev.tidewater.engine.port;

/** What people and other programs do to Kafka under a running job. Each method returns once its effect is there. */
public interface KafkaOperator {
    /** Another producer's transaction in one partition. */
    interface Transaction {
        void send(String value);

        void commit();

        void abort();
    }

    /** Creates a topic of one partition that {@link #compact} works on, and returns its name. */
    String createCompactedTopic();

    /** Creates a topic of one partition with three replicas, which {@link #depose} works on. */
    String createReplicatedTopic();

    /** Writes a record as another producer, to the partition's true leader. */
    void produce(Partition partition, String key, String value);

    Transaction beginTransaction(Partition partition);

    /** Deletes a topic, and creates an empty one of the same name. */
    void recreate(String topic, int partitions);

    void addPartitions(String topic, int total);

    void deleteRecords(Partition partition, long beforeOffset);

    /** Lets retention delete all that the partition holds. */
    void expireAll(Partition partition);

    /** Writes one record, with the key "last", and lets the cleaner pass over all before it. */
    void compact(Partition partition);

    /** Moves the partition's only replica to another broker, which builds it from the records that are left. */
    void reassign(Partition partition);

    /** Has another replica take over while the leader hears nothing and goes on answering. Returns what tells it. */
    Runnable depose(Partition partition);
}
