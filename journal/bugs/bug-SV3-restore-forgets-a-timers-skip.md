# SV3. A restore forgot the skip of a timer

**Fixed.** At feature level 3, savepoints and exports carry a confirmed skip of a timer that has yet to fire.

- **How it showed.** Suspected by reading. In the simulator, the restored job then fired a timer whose `skip-record --force` had been confirmed.
- **Cause.** [GX2](bug-GX2-savepoint-forgets-a-skip.md) carried only the skips of records.
- **Fix.** A timer's name does not depend on the job, so `SavedSkips` orders its skip again. One that a saved range has used already is left out.
- **Limits.** The name hides the key, so the skip is lost if the stage gets another number of partitions. A record between stages has no skip to carry: a savepoint is cut when none is in flight,
  and the new job sends later ones again under offsets of its own.
- **Test.** `SavedTimerSkipsTest`.
