# CT3. Deleting a savepoint deleted the notes of its `copy-unread`

**Fixed.** A job from an import of a deleted savepoint still knows which topics `copy-unread` has filled.

## How it showed
Found by reading, and shown on the catalog alone. After the deletion, no note said that the topic was a copy. A job from the savepoint's import would load such a table as a new one, and its backlog would see later rows. `delete --force` also took the note of an unfinished copy, which [Z14](bug-Z14-unfinished-copy-of-another-savepoint.md) had kept only from a plain deletion.

## Cause
The notes are about a topic, but lay under one savepoint.

## Fix
A deletion first copies them to `copy-note.TOPIC-ID.*`, and `CopyNotes` searches both places. `savepoint copy` takes every note of a finished copy along, since an import has none of its own. No build lists that prefix for anything else: collectors and audits list only their job's prefix and the savepoints'.

**Cost.** An object of up to eight bytes stays for each copy. One more listing for each input that is read afresh.

## Test
`CatalogTest.theNotesOfCopiesOutliveTheSavepointSinceItsImportNeedsThem` fails without the fix.
