# A merged edit moved a file's time back

*The fix is superseded by [file-times](../file-times.md).*

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It went back by eight seconds.
- **Cause.** Edits carried no time.
- **Fix.** They carry the one that a replacement would.
- **Test.** [faults/branch/edit-moves-time-back.sh](../../faults/times/edit-moves-time-back.sh), which fails at 9887434.
