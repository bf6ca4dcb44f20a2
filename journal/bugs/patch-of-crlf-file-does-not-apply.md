# A patch of a file with CRLF did not apply to an export

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** Under `text=auto`, `diff ID | git apply` failed.
- **Cause.** The export has an agent's file with LF, and the patch had the workspace's bytes.
- **Fix.** If the file had CRLF that an export turns into LF, the whole patch does so on both sides. It traces the file's log, since line endings that came from git stay.
- **Test.** [faults/bridge/patch-of-crlf-file-does-not-apply.sh](../../faults/apply/patch-of-crlf-file-does-not-apply.sh).

A path under LFS still has its content in the patch, since a pointer alone would lose it.
