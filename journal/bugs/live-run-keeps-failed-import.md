# One idle branch keeps a failed import on the disks

- **Who found it.** A tester of the stores, a model that wrote none of the code.
- **How it showed.** An import filled the stores and was killed. Nothing was freed while an older branch stayed open, so every run was refused.
- **Cause.** The log tells a store only the oldest live serial, and garbage was collected only below that.
- **Fix.** Before each pass a store asks the leader for the live serials, and uses the answer for a shard that has applied the log up to the answer's index. No stored format changes.
  A leader of 0.4, or one whose log is in doubt, gives none, and the oldest serial then counts as before.
- **Test.** `faults/store/live-run-keeps-failed-import.sh` and `TestOnlyItsOwnRunKeepsAStagedBody`.

It costs the leader one walk of its table of runs for each store's pass, at most every 15 s.
