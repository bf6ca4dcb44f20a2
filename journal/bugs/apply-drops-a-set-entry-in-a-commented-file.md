# `apply` dropped an entry that was set to its own value

- **Who found it.** A tester of merging, a model that wrote none of the code.
- **How it showed.** A dry run set `tls=on`, which the file had, and a port. After a rival set `tls=off`, `apply` landed only the port.
- **Cause.** It looked for such entries only in splices that change no byte, which only a sorted plain file has.
- **Fix.** `merge.Typed` has whatever an edit reads and its bytes do not show. `apply` holds those entries, and a refresh and a snapshot keep them in the edit.
- **Test.** `TestTypedEditsMergeAlikeOnEveryRoute`.
- **Beside it.** A tester of the fix found that a later write from the shell dropped the draft, and those entries with it. The path now keeps their names. A typed call that rests on the whole file marks its kept change, which then applies only to the same file.
