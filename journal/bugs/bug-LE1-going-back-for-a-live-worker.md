# LE1. `--go-back` was advised, and accepted, for a worker that still ran

**Fixed.** Once the journal was lost, `status` could advise `replace-journal --go-back` although every worker had its state. Following that repeated results.

A tester saw the advice once, in an outside test. We tried the two ways in which the leader can lack a live worker's reports, in the simulator, and both showed.

**Cause.** `JournalWatch` took every owner that was not responsive for gone. A new leader has no report for a moment, and the manual's first step is to restart a controller.
A leader that has begun to fence a paused worker ignores it for good, though the fence can never be read.

**Fix.** A worker may still run until it has been silent for this leader's whole timeout, and while its ignored heartbeats arrive. Meanwhile `--go-back` is refused, and `status` says to look again, or to restart the leading controller.
We did not have the leader take back a fence, since its closer may be anywhere in its work, and a new leader handles that case already.

**Test.** `GoingBackForLiveWorkersTest`.
