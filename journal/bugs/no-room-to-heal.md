# A store has no room to heal

- **Found by.** A tester of the stores, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It fills its disk and stays `starting`.
- **Cause.** The damaged folder is kept whole until the copy has ended.
- **Fix.** The new folder gets hard links to the old segments. A start finds their sound records as staged pieces, and a copy adopts those in place of fetching them.
- **Test.** [faults/store/no-room-to-heal.sh](../../faults/storage/no-room-to-heal.sh), which fails at 9887434.

The folder that was set aside stays whole. The start reads every segment, and holds each piece's place in memory until its second sync.
