# A parked searcher lost its turn

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It was aborted five times for a result that never changed.
- **Cause.** While it followed its search, the next holder took the file.
- **Fix.** Nobody in line goes on during the pause of a commit that was parked.
- **Test.** [faults/search/parked-searcher-loses-its-turn.sh](../../faults/search/parked-searcher-loses-its-turn.sh), which fails at 9887434.

That delays all waiters for the pause, which is followed by a rest as long.
