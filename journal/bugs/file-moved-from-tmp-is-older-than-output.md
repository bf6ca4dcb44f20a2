# A source from /tmp was older than its output

- **Who found it.** A tester of features used together, a model that wrote none of the code.
- **How it showed.** `mv` kept the clock's time while the output was ahead, so `make` did nothing.
- **Cause.** Dates from other file systems did not follow the branch's lead.
- **Fix.** A date from the attempt's lifetime gets the place that a write at that moment would have had. So while files are ahead, a program may read back another date than it set. See [order-of-files](../order-of-files.md).
- **Test.** [faults/crossings/file-moved-from-tmp-is-older-than-output.sh](../../faults/times/file-moved-from-tmp-is-older-than-output.sh), and `TestABranchOrdersItsFilesAsALocalFolderDoes`.

Taking such a date for a touch is simpler, but would reorder a tree that `cp -a` brings in.
