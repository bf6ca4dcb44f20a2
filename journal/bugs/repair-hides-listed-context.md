# A repair hid a rival's context value

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** An agent that redid all its work overwrote a value that it could not see.
- **Cause.** Writes were dropped by the stale read's name, and a listing's name matches no key.
- **Fix.** A stale listing drops, and owes, the branch's writes to those of its keys that changed.
- **Test.** [faults/branch/repair-hides-listed-context.sh](../../faults/refresh/repair-hides-listed-context.sh), which fails at 9887434.
