# A late start from the command line landed twice

**Who found it.** A tester of the fixes to the queue, a model that wrote none of the code.

**How it showed.** A stalled 'campaign start' from the command line arrives after 'remove', and every line lands again.

**Cause.** The first fix gave only Python a position to send.

**Fix.** The Go client sends one too.

**Test.** `faults/queue/late-cli-start-lands-twice.sh`.
