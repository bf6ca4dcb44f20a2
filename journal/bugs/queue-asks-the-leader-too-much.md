# The queue's questions fill the leader

**Who found it.** A trial at ten times the brief's size, which a model ran.

**How it showed.** Offered 40,000 mounted runs a second, a new cluster fell behind, and then landed fewer and fewer: 22,200 a second, and later 12,000.

**Cause.** The queue asks the leader about every run that it has sent, ten times a second. [That took 41% of the deciding thread](../where-the-time-goes.md#ten-times-the-size).

**Fix.** The leader no longer looks among the ended runs for those questions, which was most of their cost. The questions remain, so **the bug is still open.**

**Test.** None shows the collapse. `TestRecallNamesEveryIDThatTheStoresMayHaveMissed` checks that the answer is unchanged.
