# A removed file's descriptor wrote to the next file

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it.
- **How it showed.** After a typed `remove` and `write`, a write to the old descriptor landed in the new file.
- **Cause.** The inode kept its name.
- **Fix.** It loses the name when the file goes.
- **Test.** [faults/branch/descriptor-leads-to-next-file.sh](../../faults/sandbox/descriptor-leads-to-next-file.sh), which fails without the fix.
