# Examples for hand-written codecs

Two known issues remained after the hashes and notes of [K37](../bugs/bug-K37-unchecked-state.md). A codec that reads a setting has the same hash whatever the setting is. And notes that did not fit blocked a range long after its upgrade ([X20](../bugs/bug-X20-notes-that-do-not-fit-block-an-upgraded-job.md)).

| option | |
| --- | --- |
| Require examples and declarations, and delete the hashes and the notes | Left. A job with undeclared state, or a codec without examples, would no longer start |
| Make examples optional, and ask for a word only if the hash changes | Left. An upgrade that changes only a setting would still pass in silence |
| Make examples optional, ask for a word without them, and delete the hashes and the notes | Left. Old savepoints name no build and have no examples, so the hash is their only check. The notes are how the controller learns of undeclared state, and they find a renamed field when the word is given from habit |
| The same, and keep both | Chosen |

Only the chosen one was built, since the others fail a requirement and no measurement would change that.

**Who compares.** The controller may run other code than a worker, so it cannot decode. Each worker checks that it reads its own examples, and sends their bytes when it asks to join. Equal bytes therefore decode alike, and a failover waits for nothing more.
Only other bytes are sent back to be decoded. The comparison is made again at the moment of admission, and includes the spares, so two first workers with different settings cannot both get in.

**Where they are kept.** In `CodecHistory`, beside the schemas. Inside a schema, a codec that adds a salt would add a writer for each process, as in [X22](../bugs/bug-X22-codec-that-differs-in-each-process.md). Only the first bytes of each example in each format are kept.

**No option overrides a misread.** `--same-fields` stays on a worker's command line, so it would also excuse each later restart with another setting. An example whose value must change gets another name, which needs the word once.

**What examples do not excuse.** The hash refused two things that a decoded example says nothing about: other bytes under the same format, which the old workers would then read, and an edit to the reading of an older format that has no example. Both still need the word.
