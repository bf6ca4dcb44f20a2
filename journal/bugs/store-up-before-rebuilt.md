# A store said `up` before it had rebuilt

- **Found by.** A tester of sequencers and stores on failing disks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** With one sequencer lagging, a store on a new disk was `up` at once. Replacing a second disk, as the manual then allows, lost an acknowledged file.
- **Cause.** The store took the commit index of whichever sequencer fed it for the head.
- **Fix.** A shard is current only at an index that the leader gave to this incarnation of the store. A store that has to copy again stops being ready.
- **Test.** [faults/disks/store-up-before-rebuilt.sh](../../faults/storage/store-up-before-rebuilt.sh), which fails at 9887434.

It showed in only five runs of nine, so one pass proves little.
