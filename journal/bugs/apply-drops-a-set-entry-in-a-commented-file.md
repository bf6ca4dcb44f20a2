# `apply` dropped an entry that was set to its own value

- **Who found it.** A tester of merging, a model that wrote none of the code.
- **How it showed.** A dry run set `tls=on`, which the file had, and a port. After a rival set `tls=off`, `apply` landed only the port.
- **Cause.** It looked for such entries only in splices that change no byte, which only a sorted plain file has.
- **Fix.** `merge.Typed` has whatever an edit reads and its bytes do not show. `apply` holds those entries, and a refresh and a snapshot keep them in the edit.
- **Test.** `TestTypedEditsMergeAlikeOnEveryRoute`.
