# ST3. Settings of `--kafka-config` that had no effect

**Fixed.** A node could talk to Kafka without the encryption that its file asked for, if the broker's port allowed that.

## How it showed
It was found by reading, and shown by `KafkaAccessTest`.

1. In a file with a byte order mark, the first setting had another name, which Kafka ignores. A file with only `security.protocol=SSL` thus turned nothing on.
2. Only the first file that a command read had its OAuth address allowed, so `savepoint translate` could not have logged in to a mirror that has another.

## Fix
A file with such a name is refused, and the message names the mark. The allowed addresses are those of every file that the command has read, unless the operator has given the list.
