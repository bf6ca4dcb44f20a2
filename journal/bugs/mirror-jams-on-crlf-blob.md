# A mirror jammed on a CRLF blob

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Git saw local changes in a folder that nobody had touched.
- **Cause.** It compares the cleaned file with a blob that was never cleaned.
- **Fix.** A file that is as git wrote it is set aside before the update, and put back if that fails.
- **Test.** [faults/git/mirror-jams-on-crlf-blob.sh](../../faults/imports/mirror-jams-on-crlf-blob.sh), which fails at 9887434.
