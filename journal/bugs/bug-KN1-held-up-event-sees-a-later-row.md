# KN1. A `join` showed an event that was held up a row from after it

**Fixed.** Found in an outside test of d85756c7. [KN1a](bug-KN1a-delivery-later-than-rows-are-kept.md) is what remains.

With `linger.ms=1000` and right clocks, 20 of 20 events saw a change that was sent 0.8 s after them, and the job was healthy.

**Cause.** A late delivery looks like a slow clock, and the join always took it for that. It also deleted a replaced row 0.1 s after the change, so it often could not see that there was a choice.

**Fix.** The join keeps replaced rows for three minutes, and stops with `join-order` if timestamps and arrival give different rows. `order-join` answers for the stage. See [the decision](../decisions/stamps-or-arrival.md).

**Test.** `JoinOrderTest` and `JoinOrderBehindAStageTest`. The outside script answers no questions, so it now ends without its results. With `--by stamps`, as `status` words it, all 40 are right.
The judge of PR85 no longer excuses a change that is stamped ahead.

**Cost.** The state holds three minutes of a table's changes, each with the old row and 25 bytes. A row that changes 1,000 times a second keeps 180,000 versions, and none keeps more than one for each timestamp.
An event finds its version by halving the span of stamps, in about 18 seeks at worst, and usually in one or two. A sweep handles 256 KiB at a time, and passes and deletes each version once.
A change of a quiet row costs a second timer call. No message is added, so the size of the fleet does not matter. Throughput was not measured.
