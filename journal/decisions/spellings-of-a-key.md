# One state for all spellings of a key

A first stage found its state by the sender's bytes ([CL13](../bugs/bug-CL13-spellings-of-a-key.md)). It cannot mend that by itself. Take the range that reads `{"unit":2,"site":1}`.
In one run every sender spells the key so. In another, a second sender has written `{"site":1,"unit":2}` to another partition. The range has the same records and state in both.
So the records must meet behind an internal topic, and existing state must not move. Nothing here was timed.

## How to re-key
| option | verdict |
| --- | --- |
| Make `JsonCodec.readsSeveralSchemas` true | Built once, and taken back. The same jar could no longer open its own state, and hand-written stages no longer built. |
| The same, only for new jobs, by telling `Pipeline` | Not built. Hand-written stages, `chained()`, `inStage`, `inputRecord()` and value codecs that can only read would all have broken. |
| Refuse to create such a job without a flag | Not built. It gives no wrong answer, but no right one either, and it stops every documented program with JSON keys. |
| Split the built stage, and send the whole original record | Chosen. The job's code runs unchanged behind the topic, and sees what it saw. |

The back keeps the stage's name, since reads, imports and the sides of joins go by it. The front takes what belongs to the topic.

## What the split would have changed
- **A refused record would have moved the watermark.** The dry call runs the function of the stage that reads the topic, and the front's refuses nothing. So a front with event time and dead letters first
  tries the real function, as far as it gets without state. That shares `TrialCall` with a table's late changes.
- **Dead letters would have held the internal record.** `DeadLetterWriter` unwraps it.
- **`isLate` would have depended on timing.** The record says whether it was late in its own partition.
- **Timers in event time would have lost their place among events.** In a first stage, a timer that the watermark has passed fires before the next event. Behind a topic, a slow partition holds the watermark back,
  and the event can come first and cancel the timer. Windows and `inTimeOrder()` cannot tell, but a function can. The options for it:

| option | verdict |
| --- | --- |
| Accept it, as behind a `keyBy` | A job that is right today would miss alarms in a backlog, in silence. |
| Fire a key's timers early, by its record's own watermark | Right for one spelling. A second one, from a partition that is behind, would find its window closed. |
| Hold an event while its key has an earlier timer | Right for both. It needs a list of each key's timers, and held events need their own dead letters, skips and lookups. Not built. |
| Stay in place, and block at a key that the job would spell otherwise | Chosen. It is exact for senders that spell as the job does, and the others are told the two ways on. |

## Where the layout is recorded
The front's name in the graph shows a re-keyed stage, and `StageSchema.checksKeys` a checked one. Both are in the control log and in manifests already, and pass through a change of the graph with the schema.
Exports list them apart from the `writers`, which the manual tells users to remove in some cases.

A node needs its stages before its engine exists. Asking a controller would have needed a new message, which older ones do not know, and a controller would still have had to read the log. So every node reads it,
with the standby's rules (`RecordOrder`), and only if its job has such a codec. A stale answer is safe: the existing checks refuse a node with other stages. That also settles two controllers that start at once with
different options, since only the one that claims the log creates the job.

A wrong guess was that the control log's writers would always do. They are empty until the first worker has run, so until then the topology's stages stand in.

## The order of a row's spellings
Two spellings of a table's key lie in two partitions, so a plain join could end on the older row ([CL16](../bugs/bug-CL16-two-spellings-of-a-row.md)). Only the last option was built, and nothing was timed.

| option | verdict |
| --- | --- |
| Sort the load in the controller, as for a grown table | It serves the load, and not a running job's backlog. Every such table would also be read twice. |
| Let the highest timestamp win | A sender whose clock steps back would lose changes under one spelling, which the log orders today. |
| Hold each change until the table's progress has passed it | Each row would be stored twice in a load, and have a timer. |
| Note each row's latest change, and drop one that it has overtaken | The row ends right, but the events of a backlog between the two miss the dropped one. |
| The same, and put that change into the row's history | Chosen. |

A change already could carry a `SourceMark`, whose origin is a hash of the sender's bytes. Changes of one origin keep the log's order. Those of two go by their windows where these do not overlap, and by their timestamps otherwise.
The note is a cell of 36 bytes for each row. A deleted row's goes when the table's progress has passed the deletion, since no earlier change can come after that.
A table behind a `reduce` or any other state is left alone: its changes build on each other, so the last to arrive is the row.

## Keys that the codec itself spells in two ways
All of the above trusts the job's codec to give equal keys equal bytes, and `JsonCodec` did not for trees and some sets ([TA10](../bugs/bug-TA10-json-trees-as-keys.md)).
To sort them moves stored state and published keys. Only the last option was built, and nothing was timed.

| option | verdict |
| --- | --- |
| Sort only the keys of a re-keyed stage | They would miss the unsorted keys of a `keyBy` at a join, which is right today with one sender. |
| Sort in `forKeys()`, under a new key format, as sets once were | The same jar would be refused at its next upgrade. Outputs record no format, so their keys would move in silence, and so would those of a hand-written codec around `JsonCodec`. |
| Choose by each internal topic's and map's recorded format | It leaves out outputs again, and a new stage that sorts could feed an old one that does not. |
| Record it beside the layouts, and look it up when a node starts | Only jobs that declare such keys look. A map that is not declared would be missed, unless every node of every job read the control log. |
| One flag in the job's topology, and `Codec.canonical()` | Chosen. Workers have the topology before any call, savepoints and exports carry the flag, and a reader gets it with its routes. |

No key format changes, so no upgrade is refused. `withUnsortedSets()` stays the one way for code to ask for the given order, and now covers trees too.
The price is that a stage which is added to an older job does not sort either.

The flag alone was not enough, since a job brings its own codecs. A new job from an old jar would have recorded it, stored unsorted keys, and lost them when it was rebuilt. Such a job now begins without the flag.
For any other change, such as adding `withUnsortedSets()`, each schema lists the stages and declared maps whose codecs have a canonical form, and a job with the flag refuses code that differs in that.

A broadcast table stores no key, so every job finds its rows by the canonical form. It still lists them by the bytes as given, since a job may take the first rule that matches.

A wrong guess was that an import could sort an older job's keys by merely reading its lines with the canonical codec. A line with `key_bytes`, or the entry of an undeclared map, would have kept its bytes and never been found.
An import cannot sort all given bytes either, since a record in an `Object` is read back as a map, and written in another order. So the operator asks with a field of its own, `sort_keys`.
