# Copying a savepoint back while a job reads it

A job reads a savepoint's files by the names in the manifest that it started from. A copy has other names for shared files ([BK4](../bugs/bug-BK4-deletion-after-a-copy-back.md)).

| option | verdict |
| --- | --- |
| Refuse to replace a claimed savepoint | It forbids the repair that the runbook advises. |
| Keep the first names in the copy's manifest | Copies of d85756c7 lack them, and a deletion of such a name may still be on its way. |
| Collect nothing while a copy is claimed | A job that runs from a copy would keep the files of all its expired savepoints. |
| Mend under the target's names, and otherwise spare files by their length | Chosen, and the only one built. It needs no new format, and protects stores that were restored already. It can spare a file too many, never one too few. |

That left a job blocked if the manifest and a shared file were both lost ([SV4](../bugs/bug-SV4-copy-back-without-a-manifest.md)). So a copy now also keeps its original's manifest, whose names are used only for a savepoint that is claimed.

The first attempt looked for those files in the listing of the job's savepoints, which does not have the pool. The test caught it.
