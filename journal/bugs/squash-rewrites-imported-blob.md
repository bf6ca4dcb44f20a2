# A squashed export rewrote imported blobs

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** CRLF became LF, and a file an LFS pointer.
- **Cause.** A snapshot did not know which files had come from git.
- **Fix.** Listings give each note's version, and a file that was last changed in that version goes out as it is. After `restore`, which gives all files one version, they are compared with the noted revisions that the repository has.
- **Test.** [faults/git/squash-rewrites-imported-blob.sh](../../faults/git/squash-rewrites-imported-blob.sh), which fails at 9887434.

That left the variant `elsewhere`, whose repository has none of them. So an import's note now has a fingerprint of each blob that the revision's attributes would store otherwise.
Asking git about one path at a time took an import of 100,000 files under `* text=auto` from 1.7 s to 12.8 s. Asking about all at once, it takes 2.9 to 3.2 s against 1.8 to 2.0, in three runs each. A repository with no attributes reads nothing more.

That still failed when an agent added the attributes later, for imports by an earlier release, and past 50,000 fingerprints. All three have one cause: the import
cannot know which blobs will matter. The backup can, since it still sees each file's version. So the import's fingerprints are gone, and `backup` lists the files
in imported directories that did *not* come from git, 8 bytes each, in as many context keys as it takes.

| option | why not |
| --- | --- |
| Have each import note every blob | Every later import reads all notes, and earlier releases wrote none |
| Restore the two kinds of file in two versions | A reader could see half a workspace, and the export would have a commit that never existed |
| List the files that came from git | If a restore stops before its last context key, the rest would be rewritten. This way round they keep their bytes |

A fingerprint covers the path and the content, so a list that an older program carries through another backup is still true.
An import of 0.1 has no note, and is known by its commit's message. A backup that an earlier release took has no list. Its files are compared with the imported revisions
if the repository has them all, and otherwise keep their bytes, an agent's too. Nothing can tell those apart, and that way nothing is lost.

With 70,000 imported CRLF files under a later `* text=auto` and 70,000 others, 0.3 rewrote 20,000 after a restore, and now none is. `backup` took 0.92 s and now 1.03 s, in one run each
on a busy machine. The tests are in `e2e/provenance_test.go`.
