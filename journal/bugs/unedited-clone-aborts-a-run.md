# A clone with no edit aborts a run (partly fixed)

**Who found it.** A tester of nested work trees, a model that wrote none of the code.

**How it showed.** Runs that had lost nothing ended `nested_edit`. They had fetched an annotated tag, fetched twice, removed a remote, cloned LFS or `ident` files, or merged a work tree and then removed one of its new files.

**Cause.** Only the last fetch was known, tags were not peeled, and only line ends were converted back. A file that was as before the merge was taken to mean that `HEAD` had moved without the files.

**Fix.** The reflogs say what has arrived, and whether git wrote `HEAD`'s files. LFS content is compared with its pointer's hash.

**Still open.** The worker reads no SHA-256 repository, no `working-tree-encoding`, no objects outside the workspace and no version that `retain` has dropped. Nor can it tell a pick whose conflict was resolved from an edit that was never taken.
Matching commits by author and time was ruled out on paper, since an amended commit in the work tree has those too, and would be lost. These runs keep their changes.

**Test.** `faults/git/unedited-clone-aborts-a-run.sh`. Its cases `unreadable`, `resolved` and `retain` are expected to fail.
