# A policy with many unknown keys took quadratic memory

- **Found by.** A seeded test of growth, which a model that also wrote the fix made.
- **How it showed.** 93 KB of policy allocated 396 MB.
- **Cause.** The decoder describes each unknown key by going through the text again.
- **Fix.** The text is cut after the first.
- **Test.** `TestMemoryGrowsNoFasterThanTheInput`, which fails without the fix.

Unknown keys in inline tables are not covered. Only the operator sets a policy.
