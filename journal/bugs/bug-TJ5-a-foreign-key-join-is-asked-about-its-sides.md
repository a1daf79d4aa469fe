# TJ5. After an import, a join by foreign key was asked about sides that its author cannot swap

**Fixed.** Found twice in an outside test of 6e393418f, as TJ5 and TP7. No release has it.

**How it showed.** The same jar was refused after an export and an import, since its stage had "two sides with the same topic and the same format".

**Cause.** Both sides of the join's last stage descend from the left table, and `Sides.doubtAbout` took them for those of a `connect`.

**Fix.** It passes over that stage's own sides, as it does for a stream's join with a table. The stage `NAME-referrers` is still asked if both tables come from one topic, since those can be swapped.

**Test.** `LikeSidesTest.norDoesAJoinByForeignKeyAfterAnImport`.
