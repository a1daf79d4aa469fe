# K37. An upgrade can misread state that is not declared, or whose format changed under the same name

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
A field of an undeclared record is renamed. The new worker is admitted, and every key's value starts from zero.

## Cause
The schema holds only what the job declares, and takes a format's name at its word. The trial only decoded a sample of the declared state.

## Fix
A codec can give examples, whose bytes every later start must decode alike (`ExampleValues`). Without them each new build needs an operator's word, as it does over undeclared state (`Vouching`).
[The decision](../decisions/codec-examples.md) says why the earlier checks, which follow, were kept beneath that.

**Undeclared state.** A range notes the layout of each undeclared state when its code first asks for it (`UndeclaredStates`). The note is in the commit that has the first write, or an earlier one, and so in every later checkpoint, savepoint and export.
Later code is compared with the notes when it first asks for the state, by the rules for declared state. If it does not suit, the call fails whatever the job does with the exception, the range blocks, and `status` names the state and the field.
The way out is an upgrade to the earlier code or to mended code, or `--abandon-state STATE.FIELD`. Having the controller log the layouts was weighed and left: a first write would then have to wait for a controller.

**Hand-written codecs.** The trial gives a codec a copy of the cell, so that one which reads past its end fails. A codec that describes no fields and lists no older format must also write again every byte that it read.
Order does not count and more may be written, so that sets and added fields pass. `--skip-trial STATE` is the way past.

**The same bytes with another meaning.** No look at bytes can show that, and the old code is not there to decode a sample when a job starts from a savepoint. So the schema has a hash of each hand-written codec in a job's jar (`CodecPrint`).
It covers the bytecode that `encode` and `decode` can reach, with the constructors and enums of the values and any library, and the constants and lambdas that the codec was built with. It leaves out line numbers and the names of classes, lambdas and variables,
so editing the rest of a job changes nothing. A new hash under unchanged formats is refused without `--same-fields STATE`. So is another jar after a release that took no hashes. Notes of undeclared state have the hash too.

**State with no note.** In a job that comes from an earlier release, a range blocks when code uses an undeclared state of which it has no note, unless that is the jar which was running then, or an operator vouches for it. An import notes that the layout of raw cells is unknown,
with the same effect. The control log keeps that word for the build, so a restart need not repeat it. In such a job, a state that some code is the first to declare needs the word too, since it may have been kept undeclared.

**Many states.** A range's notes are limited to 4 kB, and those of one commit to 768 kB and some 30 bytes a range. What does not fit becomes one note that names the build, and any other build is blocked there until `--same-fields STAGE:undeclared`.

These cost an option where there was none: for a harmless edit or a new compiler or library under such a codec, for each new state of a job that began on an earlier release, and at each upgrade of a job with more than about 25 undeclared states.
Hashing a codec that calls Jackson took 0.7 s at a node's start. There are new fields in the schema, the control log and assignments.

The first two parts cost one field in checkpoints and in sections, which is empty for a job that declares its state, and one lookup in a set each time that a function asks for a state. An unchanged job whose undescribed state still holds a field that it dropped long ago now needs `--skip-trial`.

Those earlier checks do not cover:
- A meaning that comes from outside the codec. In run A a codec scales its numbers by a setting that it reads while it runs, and the operator changes that setting. In run B the operator does not. The jars, the objects at the start and the stored bytes are the same,
  so nothing that is compared at an upgrade can differ. The same holds for a mutable object that the codec holds, for annotations that a library reads, and for a function that takes the same number for another unit. The first two could be hashed in part, but caches and random seeds would then refuse sound code. Examples find all but the last.
- A state that an earlier release kept undeclared under the very name that an operator has gained, beside a declared one that is named as that operator's own, such as `a.left-others` beside `a.left`. Only the trial checks it. Other names with such an ending, as `a.x-others`, no longer pass.

## Test
`RecordUpgradeTest.aFieldOfUndeclaredStateIsNotErasedByAnUpgrade`, `UndeclaredStateTest` and `FieldChangesTest.aHandWrittenCodecThatWouldEraseWhatIsStoredIsRefusedUnlessItNamesTheOldFormat`. The first was an expected failure before the fix.
`ChangedCodecTest.aHandWrittenCodecThatGivesTheSameBytesAnotherMeaningIsRefused` replaces an expected failure of that name. It compiles both versions, for six kinds of change. `SavepointsIT` has real jars.
`UnnotedStateTest` and `NoteRoomTest` have state with no note and many states.
`CodecExamplesTest.aCodecWhoseMeaningComesFromASettingIsRefusedWhenThatChanges` replaces an expected failure of that name, and `CodecExamplesIT` has real processes.

## Attacked
The tests fail when the comparison and the trial's rule are taken out. A refused event or timer blocks, even under `OnFailure.DEAD_LETTER` and if the function calls the record bad (`UndeclaredStateTest.aRefusedEventOrTimerIsNeverADeadLetter`).
The trial refused a sound codec that encrypts, which is [X4](bug-X4-trial-refuses-a-codec-that-encrypts.md).

Notes that did not fit blocked a sound job after a crash ([X20](bug-X20-notes-that-do-not-fit-block-an-upgraded-job.md)), and a codec's constant that differs in each process grew the control state ([X22](bug-X22-codec-that-differs-in-each-process.md)).
Any old undeclared `a.y` beside a declared `a.x` went unchecked. Now only the names that operators have really gained pass (`FieldChangesTest.soIsOneWhoseNameBeginsAsADeclaredOnesDoesUnlessAnOperatorHasGainedIt`).
A job from a savepoint of `8f8842b8` blocked on each undeclared state with a hand-written codec in turn, although it had `--same-fields STAGE:undeclared`. That word now covers codecs that were not recorded
(`ChangedCodecTest.oneWordCoversTheUndeclaredStateWhoseCodecsWereNotRecordedButNoneThatHasChanged`). Both tests fail without their fixes.

Hashing on the worker's loop held. Six undeclared states whose codecs call Jackson kept one call for over 2 s on crowded cores. That counted as a slow call, and no worker was fenced. One source gave the same hash with and without `-g`, and another for `javac` 17 or another `--release`, which is the cost named above.
