# Purging a secret stops the mirror for good (open)

- **Found by.** A tester of the fixes to imports, a model that wrote none of the code.
- **How it shows.** After `filter-branch`, every round fails, even once both sides are equal.
- **Cause (read).** The filtered commit keeps trailers that no longer fit its tree, so no base is found.
- **Test.** `faults/imports/purging-a-secret-stops-the-mirror-for-good.sh`, which is expected to fail.
