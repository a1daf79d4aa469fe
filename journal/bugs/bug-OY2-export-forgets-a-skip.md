# OY2. An export and import forgot a standing skip

**Fixed.** An export carries each confirmed `skip-record` that has yet to take effect, and a job from its import skips that record.

- **How it showed.** Found twice on real processes, in an outside test of the fix of GX2.
- **Cause.** Nothing tied the export to the manifest, so a new field was left out unless somebody thought of it. [GL3](bug-GL3-export-drops-verdicts.md) had the same cause.
  `finish-import` copied the manifest field by field too.
- **Fix.** `ExportedSkips` writes them with their topic's id, so they hold at any start in that topic and in no other.
- **The rest of the kind.** `ExportedManifestTest` walks every field of the manifest, and fails for one that neither comes back nor has a stated reason. That showed three more which a restore
  keeps and an export lost: the end of a table's load, its pending tombstones, and the gaps that an operator had accepted. They are carried now.
- **Test.** `ExportedManifestTest`.
- **Cost.** None at run time. An earlier build ignores the new fields.
