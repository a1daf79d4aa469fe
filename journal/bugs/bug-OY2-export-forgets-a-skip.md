# OY2. An export and import forget a standing skip

**Open.** An export does not carry a confirmed `skip-record` that has yet to take effect, so a job from its import processes that record. Give the order again, or take the savepoint after the skip.

- **How it showed.** Found twice on real processes, in an outside test of the fix of GX2. d85756c7 has it too. A plain restore skips the record.
- **Cause.** By reading, the export has no line for a manifest's skips, and `Import` writes none.
- **Left to try.** No fix has been tried. The export's header could carry them.
- **Test.** There is none. It was found too late for that.
