# `append` joined two lines

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The file had no final line feed.
- **Cause.** It added bytes with no look at the end.
- **Fix.** It ends an open line first, and only then depends on the whole file.
- **Test.** [faults/rules/append-joins-lines.sh](../../faults/merging/append-joins-lines.sh), which fails at 9887434.
