# TA6. The manual's way to re-key a stage dropped its watermarks

**Fixed.** The manual and the refusals that lead to such an import now name `--watermark`.

Found in an outside test of the fix of [CL13](bug-CL13-spellings-of-a-key.md). No release has it.

**How it showed.** After an import by the manual, stragglers closed 30 windows a second time. With `--watermark` at the export's lowest, the same test closed none twice. The project has no test of its own for this.

**What stays.** That option gives every range one watermark, so a partition that was ahead loses its lead, as the manual says. To keep each, `--start exported` would have to give a range's offset and watermark to the stage's front. That is not built.
