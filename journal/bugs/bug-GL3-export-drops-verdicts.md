# GL3. An export dropped schema verdicts and records that give no time

**Fixed.** An import with `--start exported` keeps the job's rejected schemas, and the records whose time it had passed over.

- **How it showed.** Found by reading, and shown by a round trip of a savepoint. A range that was behind could then have given such a record a time, although another range of its partition had not.
- **Cause.** Both are in the manifest, and the export had no field for either.
- **Fix.** `ExportedRulings` puts them in the first line. Any other `--start` leaves them out, since all ranges of a partition then begin together.
- **Test.** `ImportedFieldsTest.verdictsAndTimelessRecordsComeBackWithTheExportedOffsets`.
- **Cost.** None at run time. An earlier build ignores the two fields.
