# A search of an edited file conflicted with an edit that merged

**What happened.** A run removed a match from a file, and searched to see that none was left. A rival's merged edit moved that line, and the run
lost its search. This had been fixed once, and came back.

**Why.** The search used the file's time to tell that the branch had not edited it again. Times then came to be ordered in each branch: a write's
time may move when it is first shown, and a check's files are written anew.

**The fix.** Each write gives the file a revision, which a check's branch inherits.
