# JB6. A record that was rejected after a look at a broadcast table moved the watermark

**Fixed.** Found in an outside test of d85756c7.

A job rejected meters that a broadcast table did not list. One such reading was a day ahead of a backfill, and made 99 of 100 sound readings late.

**Cause.** A dry call stopped at a broadcast table as it does at state, and the record then counted as accepted.

**Fix.** In a stage with dead letters, a dry call sees the table. A range reads a record's time only when the table has been confirmed since the record was known to exist (`DryCallGate`).

Two ranges of one partition can now judge a record differently, if the deciding row changes between their calls. Idleness and forced skips already let their watermarks differ. Each range's timers and marks follow its own,
and a joined checkpoint takes the higher. No range's watermark is ever higher than it was without the fix. Only to correct the manual would have left the wrong sum.

**Test.** `BroadcastTest.aRecordThatTheTableRejectsMovesNoWatermark`.

**Cost.** A source stage with event time, dead letters and a broadcast table reads a batch again 20 ms later while it keeps up. In a backlog it does so once. It asks Kafka for the table's end up to twice as often.
