# `node remove` waited for an idle open branch

- **Who found it.** Two testers, models that wrote none of the code, each saw it once.
- **How it showed.** The command was still draining the worker after a minute.
- **Cause.** Only SIGTERM moved a worker's open branches.
- **Fix.** A worker that hears that it is drained moves each branch once no command is running in it. Moving at once would have killed commands that used to finish.
- **Test.** `faults/operator/remove-waits-for-an-idle-branch.sh`.
