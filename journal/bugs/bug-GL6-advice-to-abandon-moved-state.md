# GL6. A refusal advised giving up state that `OneSchemaKeys` would have kept

**Fixed.** When an operator would leave its input's stage, the refusal says how to keep its state there.

- **How it showed.** Found in an outside test of 3c65c5910. A job whose key codec names two ids was rebuilt with the new codecs, and its upgrade was told to use `--abandon-state`.
- **Cause.** Such keys now pass an internal topic, which moves the first operator. The refusal was the general one for a state that is not declared.
- **Fix.** `Compatibility.movedState` recognizes the move, and names `OneSchemaKeys` before it offers the drop.
- **Test.** `KeySpellingsTest.stateThatIsStoredUnderOneIdStaysWhereItIsAndAnotherIdWaits`, which follows that advice.
- **Cost.** None at run time.
