# `set_entry` ruined an entry in an unusual form

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** A requirement `git+https://...#egg=flask` became `git==3.0.0`. A UTF-16 file and a continued value were corrupted, and a key after `export` was added again.
- **Cause.** The parsers took every entry for a key and then a value on one line.
- **Fix.** A parser marks any other entry as irregular, and lists the other keys that an entry may set. Both are refused with `EINVAL`, as are zero bytes in a key or a requirement. The cost: a value can no longer end in a lone backslash, and a sorted file with an unusual entry is parsed whole.
- **Test.** [faults/tools/set-entry-ruins-the-file.sh](../../faults/merging/set-entry-ruins-the-file.sh), and `TestAnEntryInAnotherFormIsRefused`.
