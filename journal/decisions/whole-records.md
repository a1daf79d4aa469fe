# Headers, offsets and tombstones

## The problem
People who came from Kafka Streams and Flink could not pass a trace header on, say which offset a bill came from, or delete a key from a compacted output.
All of that had to be added with no cost to a job that uses none of it.

## Choices
| question | chosen | rejected, and why |
| --- | --- | --- |
| How does a function get its record? | It asks the context. Fetched batches already kept headers as bytes, for dead letters, so nothing is decoded until a job asks. | A record as the function's argument, which allocates for every event of every job. |
| What is a tombstone? | `OutputRecord.tombstone(key)`. | `emit(output, key, null)`. Released jobs give that null to their codec, and their results would turn into deletions. |
| Where does event time go? | In a header, for outputs that ask. | The Kafka timestamp. The broker refuses late copies by that, so old events could not be written, or else could be written twice. |
| Do headers pass between stages? | No, and trying fails with the way out. | Every window and join would need a rule for whose headers a result has, and would have to store them. |
| May a later upsert replace such a record? | No, and no upsert is moved ahead of one. Each half of that has a planted bug. | Replacing it would drop a header that a reader may count on. |
| Does it need a feature level? | No. Dead letters have always put headers and null values in the journal, and a finisher only copies bytes. | A gate would block ranges and protect nothing. |

A job that passes on all its input's headers would also pass on an upstream job's `tidewater-id`. A reader would then drop all but the first result of each event.
So names that begin with `tidewater-` are left out. Refusing them would let any sender block the job.

## Cost
A plain `emit` gains one test of a final field, and writes the same bytes as before.
