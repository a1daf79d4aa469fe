# K31. A savepoint with no topic id is restored on any topic of that name

**Open.** Rank 2, wrong answer. A savepoint of 0.1, or one that was imported without `--bootstrap`, is restored at its offsets even on another topic of the same name, whose first records are then skipped. Import with `--bootstrap`, and give `--fresh-input` if the topic has been created again.

## How it showed
It was found by reading, and the simulator confirms it: of three records in the new topic, the job counted only the last.

## Cause
`StageStart` refuses a topic only if its id contradicts the saved one, or if it lacks a saved offset.

## Fix
Nothing has been tried yet. Refuse such a savepoint unless a flag says that the topic is the same, and require `--bootstrap` for an import.

## Test
`StoredStateTest.aSavepointWithNoTopicIdIsNotRestoredUnaskedOnAnotherTopic`, in the simulator, is expected to fail. Its control, with an id, is refused.
