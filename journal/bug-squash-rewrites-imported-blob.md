# A squashed export rewrote imported blobs

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** CRLF became LF, and a file an LFS pointer.
- **Cause.** A snapshot did not know which files had come from git.
- **Fix.** Listings give each note's version, and a file that was last changed in that version goes out as it is. After `restore`, which gives all files one version, they are compared with the noted revisions that the repository has.
- **Test.** [faults/git/squash-rewrites-imported-blob.sh](../faults/git/squash-rewrites-imported-blob.sh), which fails at 9887434.

The variant `elsewhere` is still open, since that repository has none of them. The import would have to record those blobs' hashes.
