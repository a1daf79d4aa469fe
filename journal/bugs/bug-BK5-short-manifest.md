# BK5. A manifest that was cut short made every later savepoint hang

**Fixed.** Found in an outside test of d85756c7.

**How it showed.** `list` and `delete --force` failed too, and `status` was healthy.

**Cause.** `Catalog.readManifest` read past the end of the object, which looked like an outage of the store.

**Fix.** It compares the length with the listing's, and the savepoint is unreadable. Three failed audits in a row are reported as `store-unavailable`.

**Test.** `SavepointCopyTest.aManifestThatIsCutShortSpoilsOnlyItsOwnSavepoint`. The report of a failing audit has no test.

**Cost.** One more request for each shard of an import.
