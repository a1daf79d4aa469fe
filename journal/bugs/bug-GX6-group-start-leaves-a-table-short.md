# GX6. A start at a group's offsets could leave a new join's table short

**Fixed.** Wrong answer. No release had it.

- **How it showed.** Found by reading [OX1](bug-OX1-new-join-gets-an-empty-table.md)'s fix. A change was accepted that renamed a join and its table's stage, and started the table at a group's offsets.
- **Cause.** Such a start is never before the dropped stage's end, however far behind the group is. The check for missing rows took a group for `latest`, which asks for no earlier rows.
- **Fix.** The change is refused, and the refusal advises a time or a file, which may go back.
- **Test.** `GraphDiffTest.aNewJoinIsRefusedATableThatCannotGoBackToItsGroup`.
- **Cost.** None at run time.
