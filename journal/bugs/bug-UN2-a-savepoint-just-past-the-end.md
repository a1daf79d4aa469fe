# UN2. A job that ended at a time started from a savepoint with later events

Found in an outside test of 8038134bc, with no fault. Fixed.

**What happened.** `--until TIME --from-savepoint` took a savepoint that had already counted events from that time or later. A running sum was published as 1,011, where the answer is 11.

**Cause.** The check compared the savepoint's watermark with the end, but a watermark trails its events by the input's lateness.

**Fix.** The check adds that lateness, and such a savepoint is refused. It goes by the new job's lateness, since a savepoint does not record the old one's.

**With steps.** An outside test of 4d68e1e61 got the same 1,011 with `steppingAtMost`, whose watermark may trail by any amount. A savepoint does not record its latest event, so for such an input only its time of day is left. It is refused unless it was begun over a minute before the end. An event whose time was too far ahead to move a watermark cannot be seen either way, and the manual says so.

**Test.** `UntilTest`.
