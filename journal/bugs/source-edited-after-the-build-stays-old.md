# A source that was edited after the build stayed old

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** An agent built, and then edited or formatted a source. A rival changed that source. After a refresh or repair, `make` found nothing to do, and the stale output landed.

**Cause.** A dropped write that no kept write followed was taken for an output, and [left old](../order-of-files.md#refreshes-and-repairs).

**Fix.** It counts as a source if the agent read it before a write that stays, unless that write's file was committed as the older of the two. All of the last dropped writes then come after the agent's own, in the reverse of the rivals' order.

**Wrong guesses.** These were rejected on paper. Moving only the file that was read hides the agent's edits if that is the output and its source was dropped too. Going by reads alone takes an output for a source after `make`, an edit and `make`.

**What that left.** It was a guess. A source that was committed after its output is missed. An output that the agent read before writing some new file, and that a rival rebuilt without changing any source, is now newer than the agent's edit.
A mere `stat` can count as that read, when the mount sends the bytes ahead.

**Why the fix stays.** A tester ran 418 mixes of a Makefile, an agent's steps and a rival's, each ending in a refresh and `make`. Without the fix 35 kept a stale output, and with it 17.
It mends 26, which a local folder gets right. It breaks 8, in all of which a rival rebuilt a dated output alone. A local folder that takes the rival's files gets all of those 17 wrong too, and 99 more.

**The second fix.** [Outputs are now known](../outputs-and-sources.md). The guess serves only where no build tool has marked anything.

**Test.** `faults/times/source-edited-after-the-build-stays-old.sh`, `faults/times/output-rebuilt-alone-hides-an-edit.sh` and `TestADroppedWriteIsASourceOfWhatWasWrittenAfterItWasRead`.
