# A sandbox with no room to pack in lost its scratch

**Who found it.** A developer, a model, [beside another bug](lost-scratch-write-lands.md).

**How it showed.** A branch whose processes had used up its memory or its process ids moved without `/tmp` and `$HOME`, with a notice.

**Cause.** The sandbox packs its own folders, and any failure was taken to mean that they were too large. Packing also read each file whole.

**Fix.** Large files are packed in pieces. If the packer is killed or cannot start, the worker kills the branch's processes, which the move would lose anyway, and tries again.

**Test.** `TestABranchThatHasNoProcessToSpareMovesWithItsScratch`. A file of 200 MB also moved from a branch of 64 MiB whose process held 50.
