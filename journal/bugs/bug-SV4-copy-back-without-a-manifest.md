# SV4. Copying back did not mend a savepoint that had lost its manifest and a shared file

**Fixed.** The copy puts the file back under the name that the running job reads.

- **How it showed.** Suspected by reading. In a unit test, the copy then made a complete savepoint in which that file had a new name, so the job's name for it stayed missing.
- **Cause.** A copy renames shared files ([BK4](bug-BK4-deletion-after-a-copy-back.md)), and only the lost manifest had the old names.
- **Fix.** A copy keeps the manifest that it was made from. Copying back uses its names if a job has claimed the savepoint.
- **Limit.** A copy of an earlier build has no such manifest. Start a new job from the savepoint then.
- **Test.** `SavepointCopyTest.alsoIfTheManifestThatHadThoseNamesIsLostToo`.
- **Cost.** A second manifest beside each copy.
