# TA2b. One worker's wrong clock let later stages' timers pass saved events

**Fixed.** Found in an outside test of d566e0a1f, on real processes, as TA2. 47b3386f1 has it too.

**How it showed.** A worker had started with its clock 60 s ahead. One of its partitions was held up for 15 s. Behind a `keyBy`, 11 of 20 devices that sent twice a second were reported as silent.

**Cause.** A worker whose clock has never agreed with the brokers' goes by the earlier of the two. `PassedTime` added their difference to its marks, so that a slow clock would not delay later stages. A fast one thus claimed a minute of input that it had not processed. The reader caps a mark at the time of reading, but the other partitions' rounds kept sending it again.

**Fix.** A mark says only what its range has passed. To cap a mark at its first reading would have left the same fault in any backlog.

**Cost.** If a worker starts with a clock that is behind, the timers of later stages are late by as much until it is set.

**Test.** `TimersAwaitEvidenceTest.alsoIfTheSendersClockHasAlwaysBeenAhead`.
