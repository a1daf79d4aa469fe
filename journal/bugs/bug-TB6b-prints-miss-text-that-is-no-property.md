# TB6b. An accepted upgrade still gave some JSON keys other bytes

**Fixed.** Found in an outside test of d566e0a1f, on real processes. 47b3386f1 has it too.

**How it showed.** A key had a `@JsonUnwrapped` part, and the next release left out nulls. Another had its text in a wrapper with `ToStringSerializer`, and the next release escaped letters outside ASCII. Both upgrades were accepted, and the rare keys counted from 1.

**Cause.** `JsonKeyPrints` tried only the plain properties of a bean, with values that it could make up. A print of no values is the same under every setting.

**Fix.** It also tries unwrapped parts, `@JsonAnyGetter`, an `Optional`'s content, maps whose keys are not text, and whatever is written as its `toString()`. The prints that existed are unchanged. What a serializer of the job's own writes is still the job's affair.

**Test.** `KeySettingsTest.soIsTextThatIsNoPlainProperty` and `anUnwrappedPartIsHeldToItsNulls`.
