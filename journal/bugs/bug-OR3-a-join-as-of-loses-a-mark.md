# OR3. Behind a `keyBy` and state, `joinAsOf` forgot that a record was late

**Fixed.** A late record that waits in such a join keeps its source mark.

The check of twins found it, once windows behind a `keyBy` and state held their late records. 9d552cb60 has the bug too.

**How it showed.** While the table was behind, a later window put the record into its closing result, and a later erasure took it for one on time. Each such record also left a cell of about 50 bytes in the join's state.

**Cause.** The join notes the mark under the record's number. `TimeOrder` read that number back from a sort key as a plain long, but had written it with the sign bit inverted. So no note was ever found.

**Test.** `LateTurnsTest.aJoinAsOfOnTheWayDoesNotLoseThatItWasLate`, and the twins' trait `LATE_USES_IN_A_WINDOW_BEHIND_A_FUNCTION`.

**What stays.** The cells that an earlier build has left are not deleted. They hold no part of a record.
