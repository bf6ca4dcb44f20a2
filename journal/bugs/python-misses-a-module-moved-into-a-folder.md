# Python missed a module that was moved into a folder

**Who found it.** A tester of the fixes to times, a model that wrote none of the code.

**How it showed.** While a file was ahead of the clock, a program moved modules into a folder, or made packages there, and imported each. All but the first failed with `ModuleNotFoundError`. No release had this.

**Cause.** It came with [folders' places in the order of files](folder-is-older-than-what-it-outdates.md). With no write in between, each change moved the folder's time by a nanosecond.
Python keeps a listing until that time changes, and holds it in a float, which cannot show so little.

**Fix.** A folder's time follows the clock of the branch's writes, which keeps pace with the real one.

**Test.** `faults/mount/python-misses-a-module-moved-into-a-folder.sh`.
