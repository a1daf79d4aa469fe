# WD3. After a full restart, a sound record became a dead letter

**Fixed.** Found in an outside test of 47b3386f1.

- **How it showed.** Values within about 40 bytes of the limit passed a `keyBy` on the way to a lookup in calm. If they arrived while all nodes were down, they went to the dead letters. An input of exactly 20 MiB was rejected too.
- **Cause.** `Emissions` counted the envelope, which has a second cut in a gap. `Columns` counted the lengths that Kafka puts before a key and a value.
- **Fix.** The limit is on the job's own bytes and the envelope's fixed nine, as it already was in a dry call. The rest lies in the room that [CT6a](bug-CT6a-large-records-become-dead-letters.md) gave the topic. To take the largest envelope off the limit instead would have rejected records that pass today. A record that is within 11 bytes of 20 MiB is read before it is judged.
- **Tests.** `LargeRecordsBetweenStagesTest` and `FetchedRecordsTest`. The latter had asserted that a key of exactly 20 MiB is cut, and now cuts one that is larger.
