# CL13. Two spellings of a key have two states in a job's first stage

**Open.** A first stage finds state by the sender's bytes, so a JSON key whose fields come in another order, or a serde's key under a new schema id, starts afresh. Use `keyBy` for such keys.

Found in an outside test of d85756c7. `KeySpellingsTest.aJsonKeyKeepsItsTotalInAnyOrderOfItsFields` shows it.

## The attempt
`JsonCodec.readsSeveralSchemas` was made true, which puts an internal topic before the first operator. The test then passed, and so did the bundled jobs' tests. It was taken back, since it breaks jobs that are right:
- The state of every running job with JSON keys would belong to another stage, so the same jar could no longer open its own state or savepoints. `stateThatIsStoredUnderOneIdStaysWhereItIsAndAnotherIdWaits` failed.
- `Stage` would refuse to build any first stage that has such keys and state, and is written without `Pipeline`.
- Every event of those jobs would make one more trip through Kafka, even if all their senders spell alike.

Doing that only for new jobs needs the layout to follow the control log. But each node, the test kit and an import build the stages from the jar alone, before they have read anything.

## Why a first stage cannot mend it
Take the range that reads `{"unit":2,"site":1}`. In one run, every sender spells the key so, and its total must start at 0. In another, a second sender has written `{"site":1,"unit":2}`,
which Kafka has put in another partition, and the total must go on from there. The range has the same records and the same state in both.

So storing state under the decoded key does not help, and it would strand what is stored under the sender's bytes. Waiting at a key that the job would spell otherwise stops the first run, which is right today.
Python's `json.dumps` writes only such keys.

## What is left to try
The control log could hold the forms in which a stage has seen its keys, and a range could wait at a second form. That would turn the wrong total into a question, though the stage's state still could not be merged.
