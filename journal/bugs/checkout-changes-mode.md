# `git checkout` changed a file's mode

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** 0664 landed as 0644.
- **Cause.** The file was written under the umask.
- **Fix.** Its mode is set afterwards.
- **Test.** [faults/git/checkout-changes-mode.sh](../../faults/git/checkout-changes-mode.sh), which fails at 9887434.
