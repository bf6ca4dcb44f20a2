# A renamed LFS file became a pointer

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it.
- **How it showed.** After a rename in git was imported, the workspace had the pointer in place of the content.
- **Cause.** The workspace's content was kept only at its own path.
- **Fix.** It is also found by its pointer.
- **Test.** [faults/git/renamed-lfs-file-becomes-pointer.sh](../../faults/imports/renamed-lfs-file-becomes-pointer.sh), which fails without the fix.
