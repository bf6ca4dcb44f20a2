# A follower skipped output after a move

- **Found by.** A tester, a model that wrote none of the code. It also wrote the fix.
- **How it showed.** 25 of 84 branches that committed while workers were stopped gave `logs -f` other output than `logs`. Each had a process that printed in the background.
- **Cause.** The old worker showed frames that were written after the snapshot. The new one gave their numbers to its own.
- **Fix.** From the snapshot on, the old worker shows no more frames unless the move fails.
- **Test.** `TestFollowingALogAcrossAMove`, in [e2e](../../e2e/snapshots_carry_test.go).
