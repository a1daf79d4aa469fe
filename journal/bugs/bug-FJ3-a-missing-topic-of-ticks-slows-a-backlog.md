# FJ3. With the topic of ticks missing, a backlog moved at 0.6 MB/s

**Fixed.** The fix of [OS3](bug-OS3-unreadable-ticks-are-a-silent-gap.md) caused it, and an outside test of 636c15f11 found it. No release had it.

**How it showed.** The topic was deleted while a `join`'s worker was away. Of a backlog of 40 MB, which 47b3386f1 finishes in 6 s, under half had results after 27 s.

**Cause.** Each fetched batch asked for the topic's extent, and the answer that a topic is missing takes over a second.

**Fix.** That answer serves for twice as long as it took, while the next question is on its way. The tester proposed to answer at once for as long as the topic counts as missing. Then the first batch of a backlog on a later day would miss the ticks of a topic that had long been made anew.

**Test.** `TickPagesTest`.
