# A restore's notes gave away hidden files

- **Who found it.** A tester of the guards, a model that wrote none of the code.
- **How it showed.** A tenant with a read prefix listed `git-restored/`, and found a short hidden file by testing guesses against its hashes.
- **Cause.** Whoever could see the root could read the note.
- **Fix.** Only a tenant that may read every file can. Another's `export --git` then keeps a restored file's bytes, as when a backup has no such note. An import's note has hashes of paths and contents too, and those are now cut out for a tenant that may not read its whole folder. Such a tenant's export then keeps the bytes of a file that an import merged or its check wrote. It still gets the commit ids, which its own imports need.
- **Test.** `TestOnlyWhoeverReadsEveryFileGetsARestoresFingerprints` and `TestAnImportsNoteHasHashesOnlyForWhoeverReadsItsFolder`.
