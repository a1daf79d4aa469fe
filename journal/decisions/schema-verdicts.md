# Verdicts on unknown schemas

## The problem
A sender that registers a new version of its schema gets a new id. `AvroCodec.registered` called every record with that id bad, so all the
sender's sound records went to the dead letters while the job was healthy.

Waiting is the fix, but garbage can also look like a new id, so an operator needs a way past it. With event time that is the hard part. Every range of a
partition decodes every record for its time, and during an upgrade only some builds know the id. If one range counts the record's time and another does not,
they differ on which later events are late.

## Options
Only the last was built. The others were judged by reasoning or in `verify/model/verdicts.pml`.

| option | result |
| --- | --- |
| Ask the registry | It adds a service to every decode, and an outage of the registry raises the same question. [A codec can now do so](schema-registries.md), on top of this wait. |
| Wait, and use `skip-record --force` | One command for each record, and ranges may differ on the record's time. |
| A list of rejected ids that takes effect at once | The model breaks `rangesAgree` without `waitWhileRejecting` or `boundAtFurthest`: a newer build has already gone by the record's time. |
| A verdict that applies only where the codec fails | Right without event time, and used there. With it, the model breaks `rangesAgree` without `verdictBeatsCodec`. |
| A verdict that covers a stretch of offsets, fixed beyond what any range has read | Chosen for stages with event time. |

## What it costs
While a stage has no verdict, a record costs a few checks that a list is empty; that was not measured. Beginning or ending a verdict takes three records in the control log, an
assignment to every worker for each, and one copy of the control state in the store. Only ranges that meet a record of that schema wait meanwhile.

## What failed
The first wiring logged each phase but sent workers no new assignment, since a change of an input's state reaches them only for listed fields.
The first phase arrived with the remedy itself, so stages without event time passed. `SchemaVerdictsTest` found every partition with event time waiting for good.
