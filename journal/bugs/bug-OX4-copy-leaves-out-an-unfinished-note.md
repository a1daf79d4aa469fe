# OX4. `savepoint copy` left out the note of an unfinished `copy-unread`

**Fixed.** Loss.

- **How it showed.** Found in an outside test. `copy-unread` was killed, and the savepoint was copied to a second store. A job started from there, and never processed 300,000 unread records.
- **Cause.** [TL4](bug-TL4-copy-leaves-out-the-note.md)'s fix carried only the notes of finished copies.
- **Fix.** Both kinds are carried, before the manifest. A later run takes the warning back once the first store says that the topic is filled. Refusing was weighed, but would hold up backups.
- **Limit.** A store knows nothing of a `copy-unread` that began after the last `savepoint copy` to it.
- **Test.** `SavepointCopyTest.itSaysWhichTopicsLackSomeUntilItIsRunAgainAfterTheyAreFilled`.
- **Cost.** Two more listings of the first store, and one deletion for each finished note, whatever the job's size.
