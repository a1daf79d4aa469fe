# R7. Editing a meter of 0.1 in an export drops its newest slot

**Open.** Rank 2, wrong answer. If you edit and import a meter that has had no event since 0.1, it loses its newest slot, and its sums stay wrong for good. Edit only meters whose slot to migrate is null in the export; one event makes it so.

## How it showed
On real processes, two meters had the same three slots, and only `late` was changed for one of them. Its next bill had two slots, and its sums for the day and the month never came back to the other's.

## Cause
`MeterCodec.decode` puts that slot into `slotToMigrate`, which the export shows and the import binds, but which `encode` does not write. The import does not check that an edited value comes back as it was given.

## Fix
Nothing has been tried yet. Encode `slotToMigrate` when it is there, and clear it in `FirstVersion.migrate`. Have the import refuse an edited value that does not survive its codec.

## Test
`EditedMeterTest` is expected to fail. It is among the tests of `node`, since those of `examples` do not have `KnownBug`.
