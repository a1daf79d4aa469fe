# OP1. An import lost the records that waited for their turns

**Fixed.** It was found in an outside test of 47b3386f1. A job with a busy broadcast table was stopped at a savepoint, exported, and imported with a file of offsets. The new job was healthy, but 20 to 60 records never got a result. `--start exported` lost them too, once the field `broadcast` had been taken out.

**Cause.** The records and their timers were imported. But a range looks for such timers only if its checkpoint says that it may hold some, and that flag came only from the field `broadcast`.

**Fix.** The import sets the flag for each partition to which it writes such a timer.

A stage that is no longer re-keyed cannot take those records, since they lie before its offsets and are in the form of the topic between stages. The import refused them already, but spoke of state that "cannot be given", which invited people to delete the lines. It now says what they are, and how to get an export without any.

The export's counts lacked those records too. From level 4 a savepoint first lets them go on in their turns, unless a partition is far behind ([HL2](bug-HL2-a-savepoint-with-held-records.md)).

**Test.** `ImportedHeldRecordsTest`, and `HeldThroughAChangeTest.aSavepointGivesASlowSenderTimeAndThenHasNoRecordInFlight`.
