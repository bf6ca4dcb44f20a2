# A long log lost its end

- **How it showed.** An agent printed 9 MB, and its check failed. The receipt said to see `logs`, which had nothing of the check.
- **Fix.** The last MiB of the 8 is kept for the end. Frames that a follower has seen cannot change, so the end is only in the stored form, and follows when the run ends. Secrets are now masked past the limit too.
- **Test.** `TestLongOutputKeepsItsStartAndItsEnd`.
