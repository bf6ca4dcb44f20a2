# A kept set-up left a secret on the worker's disk

- **Found by.** A tester of the guards, a model that wrote none of the code.
- **How it showed.** A step wrote a token to `.npmrc` in the workspace, and it lay on the disk in plain text, even after the worker had stopped.
- **Cause.** A result's workspace files were saved in a plain file.
- **Fix.** They are in an encrypted file with no name, as a branch's are. A worker that stops also deletes its checks' folders.
- **Test.** The finder's script.
