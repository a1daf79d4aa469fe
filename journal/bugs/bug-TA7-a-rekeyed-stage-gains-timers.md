# TA7. A re-keyed stage that gained timers in event time missed alarms

**Fixed.** Such code is refused before it runs, and the refusal names two ways on.

Found in an outside test of the fix of [CL13](bug-CL13-spellings-of-a-key.md). No release has it.

**How it showed.** A job with JSON keys and event time began with state alone, so it was re-keyed. Its next version added a silence alarm. In a backlog that fired 19 times of 109, and the job was healthy.

**Cause.** Behind an internal topic, an event can pass a timer that is due and cancel it. [For that reason](../decisions/spellings-of-a-key.md#what-the-split-would-have-changed) a new stage with such timers is not re-keyed. A recorded layout was followed without that question.

**Fix.** `KeyLayouts` asks it of every re-keyed stage, so a restore, an upgrade, a change of the graph and an import all do.

**Test.** `KeySpellingsIT.aRekeyedStageGainsTimersInEventTimeOnlyByTheWayThatItsRefusalNames`.

**What stays.** A hand-written stage needs an export and an import to gain such timers. Holding each event behind its key's earlier timers would spare that, and is not built.
