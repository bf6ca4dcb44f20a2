# A change time could be set back

**Who found it.** A tester of the mount, a model that wrote none of the code.

**How it showed.** An agent copied a release over another with `cp -p`, at the same size and date. Its own git repository saw no change, and the old version landed.

**Cause.** The mount showed the modification time as the change time.

**Fix.** A file of the branch remembers when its bytes, mode, date or names last changed. It is kept in the branch and not in the mount, since each command of an open branch has a new mount.

**Test.** `faults/times/change-time-can-be-set-back.sh`.
