# A mode hid a file from a check

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** After `chmod 200`, the check `! git grep FIXME` passed a file that it refuses in a clone.
- **Cause.** A check saw the workspace's modes, of which git keeps only the bit for running.
- **Fix.** A check's mount shows every file as readable and writable by its owner, until the check itself sets a mode. The mode that lands is still the agent's.
- **Test.** [faults/tools/chmod-hides-a-file-from-the-check.sh](../../faults/checks/chmod-hides-a-file-from-the-check.sh).
