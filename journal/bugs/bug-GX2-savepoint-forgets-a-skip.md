# GX2. A savepoint forgot a confirmed skip

**Fixed.** A restored job skips the records that the saved job had been told to skip and had yet to reach.

- **How it showed.** A tester saw it once. In the simulator, the restored job counted a record whose `skip-record --force` had been confirmed.
- **Cause.** A standing skip was only in the control log.
- **Fix.** The manifest lists the skips that stand when it is written, and `SavedSkips` orders them again. It does not where an offset may be another record's: in another topic, in an internal one, or after lost input.
- **Limit.** For timers see [SV3](bug-SV3-restore-forgets-a-timers-skip.md). A skip is not kept if it takes effect between the cut and the manifest, which is like one that is ordered after the savepoint.
- **Test.** `SavedSkipsTest`.
- **Cost.** One entry in the manifest for each standing skip, whatever the job's size. An older build ignores them.
