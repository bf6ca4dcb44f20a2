# An edit that another run had also made was lost

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A run added `lint`, a rival added and reverted the same during its check, and the commit lacked it.
- **Cause.** Merging by bytes before the check removed the shared part from the edit, with its reads.
- **Fix.** The entries that a merge absorbs are recorded as reads.
- **Test.** [faults/rules/shared-edit-lost.sh](../../faults/merging/shared-edit-lost.sh), which fails at 9887434.
