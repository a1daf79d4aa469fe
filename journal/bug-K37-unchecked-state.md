# K37. An upgrade can misread state that is not declared, or whose format changed under the same name

**Open.** Rank 2, wrong answer. An upgrade is accepted although a hand-written codec gives the same bytes another meaning under the same `format()`, or although it changes undeclared state that only an earlier release has written. Give each layout of your own codecs a new format name, and move to this release with your job unchanged.

## How it showed
A field of an undeclared record is renamed. The new worker is admitted, and every key's value starts from zero.

## Cause
The schema holds only what the job declares, and takes a format's name at its word. The trial only decoded a sample of the declared state.

## Fix
Mostly fixed.

**Undeclared state.** A range notes the layout of each undeclared state when its code first asks for it (`UndeclaredStates`). The note is in the commit that has the first write, or an earlier one, and so in every later checkpoint, savepoint and export.
Later code is compared with the notes when it first asks for the state, by the rules for declared state. If it does not suit, the call fails whatever the job does with the exception, the range blocks, and `status` names the state and the field.
The way out is an upgrade to the earlier code or to mended code, or `--abandon-state STATE.FIELD`. Having the controller log the layouts was weighed and left: a first write would then have to wait for a controller.

**Hand-written codecs.** The trial gives a codec a copy of the cell, so that one which reads past its end fails. A codec that describes no fields and lists no older format must also write again every byte that it read.
Order does not count and more may be written, so that sets and added fields pass. `--skip-trial STATE` is the way past.

It costs one field in checkpoints and in sections, which is empty for a job that declares its state, and one lookup in a set each time that a function asks for a state. An unchanged job whose undescribed state still holds a field that it dropped long ago now needs `--skip-trial`.

It does not cover:
- A codec that swaps two numbers of one type. Run A changes the codec so. Run B changes only the names of its variables. Both read and write the same bytes, so no look at the bytes tells them apart.
- Undeclared state that no code on this release has used in that range yet, or that was imported from another system. Nothing says what wrote it.
- A range's undeclared states beyond the first 32, since notes are in every checkpoint.

## Test
`RecordUpgradeTest.aFieldOfUndeclaredStateIsNotErasedByAnUpgrade`, `UndeclaredStateTest` and `FieldChangesTest.aHandWrittenCodecThatWouldEraseWhatIsStoredIsRefusedUnlessItNamesTheOldFormat`. The first was an expected failure before the fix.
`FieldChangesTest.aHandWrittenCodecThatGivesTheSameBytesAnotherMeaningIsRefused` is expected to fail.

## Attacked
The tests fail when the comparison and the trial's rule are taken out. A refused event or timer blocks, even under `OnFailure.DEAD_LETTER` and if the function calls the record bad (`UndeclaredStateTest.aRefusedEventOrTimerIsNeverADeadLetter`).
By arithmetic, the notes can be 26 kB for a range, so a worker with several hundred ranges of a job that uses 32 large undeclared states could outgrow a commit. That was not run.
The trial refused a sound codec that encrypts, which is [X4](bug-X4-trial-refuses-a-codec-that-encrypts.md).
