# A squashed export rewrote imported blobs

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** CRLF became LF, and a file an LFS pointer.
- **Cause.** A snapshot did not know which files had come from git.
- **Fix.** Listings give each note's version, and a file that was last changed in that version goes out as it is. After `restore`, which gives all files one version, they are compared with the noted revisions that the repository has.
- **Test.** [faults/git/squash-rewrites-imported-blob.sh](../../faults/git/squash-rewrites-imported-blob.sh), which fails at 9887434.

That left the variant `elsewhere`, whose repository has none of them. So an import's note now has a fingerprint of each blob that the revision's attributes would store otherwise.
Asking git about one path at a time took an import of 100,000 files under `* text=auto` from 1.7 s to 12.8 s. Asking about all at once, it takes 2.9 to 3.2 s against 1.8 to 2.0, in three runs each. A repository with no attributes reads nothing more.

The variant `later` is still open: an agent adds the attributes after the import, so the import could not know which blobs to note. Noting every blob would not fit in a context value.
