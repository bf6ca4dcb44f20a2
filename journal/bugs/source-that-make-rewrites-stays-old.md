# A source that `make` rewrote stayed older than its output

**Who found it.** A tester of file times, a model that wrote none of the code.

**How it showed.** An agent ran `make bump`, a rival edited another source and built, and after a refresh `make` kept the rival's output. With git's stash, pull and pop it is built again. Release 0.5 fails only if the agent had looked at the output.

**Cause.** The version file is marked as an output, and a branch's outputs go before its rivals'.

**Fix.** They now do so only if the branch has looked at one of those, since it cannot have built from any other. And then all of the rivals' sources go last, so that their outputs are built again.

That left a rival who edits nothing by hand, and an agent that commits without building after the refresh. No order of times serves there, so the file is [no longer marked](../folders-and-make.md#a-source-that-only-make-rewrites) unless its own `make` looks at it before and after.

**Still open.** A `make` that creates the file marks it, and no later `make bump` takes that back. So a new file from `make generate` can be missed in the same way.
Requiring a look before the creation would need the kernel's cached misses dropped at each start of `make`, which takes a pause. It would also unmark every second output of a rule.
[No order of times is right for the whole kind](../folders-and-make.md#the-two-cases-that-stay).

**Test.** `faults/times/source-that-make-rewrites-stays-old.sh`. Its case `created` is expected to fail.
