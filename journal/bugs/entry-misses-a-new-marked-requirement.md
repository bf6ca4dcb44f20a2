# A missed `entry` did not meet a new requirement with a marker

- **Who found it.** A tester of merging, a model that wrote none of the code.
- **How it showed.** A run that was told that `colorama` is not required committed after a rival added it for Windows.
- **Cause.** The line's key has its marker, and it had no alias.
- **Fix.** It has the bare name as an alias, which replaces a special case in `check`.
- **Test.** `TestAnEntryThatWasMissingMeetsItsKeyInAnyForm`.
