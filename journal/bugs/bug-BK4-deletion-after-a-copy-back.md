# BK4. After a savepoint was copied back, a deletion removed files that a job read

**Fixed.** Found in an outside test of d85756c7.

**How it showed.** 10 of 2,000 keys went on after a worker had lost its disk.

**Cause.** The copy gave shared files new names and replaced the manifest, and `FilePool.collect` went by manifests alone.

**Fix.** A copy onto a readable manifest mends files under that manifest's names. If the manifest is replaced, a collection spares every pool file that is as long as one of the claimed copy's. See [the decision](../decisions/copying-a-savepoint-back.md). If both the manifest and a shared file are lost, the job that reads it must start again from the restored savepoint.

**Test.** `SavepointCopyTest.aDeletionSparesTheFilesThatAJobReadsAfterItsManifestWasBroughtBack` and `copyingBackMendsFilesUnderTheNamesThatJobsRead`.

**Cost.** One more listing of the pool for each claimed copy, whatever the number of workers. Spared files stay until the first collection after the claim ends.
