# A source that `make` rewrote stayed older than its output

**Who found it.** A tester of file times, a model that wrote none of the code.

**How it showed.** An agent ran `make bump`, a rival edited another source and built, and after a refresh `make` kept the rival's output. With git's stash, pull and pop it is built again. Release 0.5 fails only if the agent had looked at the output.

**Cause.** The version file is marked as an output, and a branch's outputs go before its rivals'.

**Fix.** They now do so only if the branch has looked at one of those, since it cannot have built from any other. And then all of the rivals' sources go last, so that their outputs are built again.

That leaves a rival who edits nothing by hand, and an agent that commits without building after the refresh. No order of times serves there. The same looks and writes come about if the agent's file is a stale output and the rival's is the version, and that needs the opposite order. Git's order is wrong in that story.

**Test.** `faults/times/source-that-make-rewrites-stays-old.sh`. Its case `alone` is expected to fail.
