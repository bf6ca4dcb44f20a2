# A closed `/cache` stayed closed

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After `chmod 0 /cache`, or a default ACL that grants nothing, the tenant's next runs could not use it. No check is reached, since each has a new folder: a required check that uses `/cache` passed in the run that made the change.

**Cause.** Agents own the shared folder. Only measuring it reset its mode, which can be a minute later, and nothing removed an ACL.

**Fix.** Both are reset before a sandbox mounts the folder, and before each command. Flags set with `chattr` stay, and were not tried. So do the modes of what is in the folder.

**Test.** `TestEachUserFindsTheSharedFolderOpen`, and `faults/workers/closed-cache-stays-closed.sh` with `CASE=acl`. Its plain case passed without the fix too, probably because a measurement came between its runs.
