# TA8. `--same-key-bytes` stranded imported state

**Fixed.** The option is refused where the stored keys are in the job's own spelling and no sender has confirmed that.

Found in an outside test of the fix of [CL13](bug-CL13-spellings-of-a-key.md). 9d552cb60 has no such option, and strands the state in any case.

**How it showed.** Ten counts of 1,000 were imported under keys like `{"id":3}`. The only sender wrote `{"id": 3}`, so the option's condition held. With the option, each next count was 1. For a checked stage, `status` advised it.

**Cause.** An import spells keys with the job's codec. The option says that senders agree with each other, and not that they agree with that codec.

**Fix.**
- An import with the option wants each key's `key_bytes`, unless it is of an export that went by the senders' bytes already.
- An import notes in its schema that a checked stage has its keys. That note stays with the job and its savepoints, and nodes then refuse the option.

**Test.** `KeySpellingsIT.anOperatorsWordDoesNotStrandImportedState`.
