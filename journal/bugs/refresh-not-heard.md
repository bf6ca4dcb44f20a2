# A refresh counted as read before anyone had seen it

**What happened.** `branchyard refresh > /dev/full` failed, the next refresh printed nothing, and the branch committed a copy of the old file.
The same held for a hook that was killed, and for a caller of `branch refresh` that went away.

**Why.** A result counted as read once the worker had written it to the socket. The program that asked was seldom the last on its way to the model.

**The fix.** A result stays pending until its serial is acknowledged, and each client acknowledges last: a command after printing, and the caller
of an open branch after it has the output. That replaces the rule about failed sends. An acknowledgement that fails is ignored, since the result then
comes again. An error in its place could lose a result that had been acknowledged after all.

**What it costs.** One more call when something is stale, and for an open branch one more command. Two refreshes at once may both be told of a change.
A hook that is killed between its acknowledgement and its exit is still not noticed.

**Found beside it.**

- The text went through the writer for tables, so a diff's tabs became spaces. A dropped edit to a Makefile or Go file came back changed.
- After a tenant's read prefixes were narrowed, a stale search showed new lines from files that it could no longer read. A stale path that had
  become hidden was taken for one of the runtime's own reads. It was forgotten, with the agent's write to it, and the run committed. An entry now
  remembers whether it was visible when it was read.
- `apply --repair` said "it was missing, and is now missing" where a rival had put a file above the path, and named nothing that a rival had added
  to a directory. It now describes the path that is in the way.
- When the second part of `--auto-apply` failed, what it had applied so far was kept in place of the agent's changes. `apply` could then land the
  answer to a message that had never been taken. Other endings, such as a check's read quota, kept nothing.
