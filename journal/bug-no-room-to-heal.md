# A store has no room to heal

- **Found by.** A tester of the stores, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It fills its disk and stays `starting`.
- **Cause.** The damaged folder is kept whole until the copy has ended.
- **Fix.** None yet: it is a [known issue](../README.md#known-issues).
- **Test.** [faults/store/no-room-to-heal.sh](../faults/store/no-room-to-heal.sh), which is expected to fail.

Not attempted. Setting only the rows aside, and reusing the segments, would need no room.
