# A snapshot missed a mapped write, and had a later plain one

- **Who found it.** By reading. The script then showed it in one of its two cases, of 20 snapshots each.
- **How it showed.** The mapped counter was three behind the file that was written after it.
- **Cause.** Dirty pages were collected first, but programs ran on between that and the copy.
- **Fix.** Once a mount has seen a mapped write, the copy is made in a pause. Until then it is made without one, and made again if a page turns up. Always pausing would give `EINTR` to programs that map nothing.
- **Test.** The script of this name.
