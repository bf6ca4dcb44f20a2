# `entry` missed entries that were there

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `set_entry` then added a second one.
- **Cause.** Markers, spaces and nested settings hid the key.
- **Fix.** A key that the file may hold in another form is refused with `EINVAL`.
- **Test.** [faults/rules/entry-not-found.sh](../../faults/merging/entry-not-found.sh), which fails at 9887434.
