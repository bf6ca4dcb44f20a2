# A refresh said that a standing receive was dropped

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A caller that had received again after a conflict was told to do so once more, and lost a message.

**Cause.** A receive is no write, so it never counted as made again.

**Fix.** It does where only receives were dropped, in a refresh, a snapshot and kept changes alike.

**Test.** `faults/record/refresh-says-a-standing-receive-was-dropped.sh`.
