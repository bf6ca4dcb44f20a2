# A typed set was forgotten after a write in the mount

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A run set `owner=red` and committed last, and the file said `blue`.
- **Cause.** What a typed call relied on lived in the draft, which any write drops.
- **Fix.** `set_entry` and `set_line` record their entries as reads.
- **Test.** [faults/rules/typed-set-forgotten.sh](../../faults/merging/typed-set-forgotten.sh), which fails at 9887434.
