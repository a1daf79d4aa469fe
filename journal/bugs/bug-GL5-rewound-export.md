# GL5. A join that started from a rewound export did not load its table first

**Fixed.** If you lower an export's offsets by hand, the import no longer takes its stream to have begun, or its unread records to be recent.

- **How it showed.** Found by reading, and shown on real processes. A join's export was emptied and its offsets set to 0, to process everything again. 20 of 20 orders that had had a row got none.
- **Cause.** `begun` and `unread_since` hold for the offset at which the savepoint was cut, and nothing tied them to it.
- **Fix.** Each range records that offset as `cut_at`. Before it, the import leaves both out, as with a file of offsets. An export of an earlier build has no `cut_at`, so export its savepoint again before you rewind it.
- **Limit.** The table is loaded anew, as for a new job. In the rerun all 20 orders got a row, but the one whose row had changed since got the newer one.
- **Test.** `ImportedFieldsTest.aRangeThatIsRewoundByHandNoLongerSaysThatItHasBegunOrWhatIsUnread`.
- **Cost.** One field in each `range` line.
