# A run that was stopped in a typed call held the whole lockfile

- **Found by.** `tidewater` at scale 10 on 1,008 workers, at 3a3fe889.
- **How it showed.** 16% of the commits to the lockfile were parked, where the model had 0.7%. `reservations` showed thousands behind one ordinary run at a time.
- **Cause.** A typed call that fails depends on the whole file, since its error may tell of the content. The call also reads the merge policy, and a doomed attempt can be stopped there.
  That counted as such an error. A later attempt then took its turn at the whole file, and held it while it thought. It needs a lookup that takes over 250 ms, or a file that has not changed, so small clusters never showed it.
- **Fix.** An error that ends the attempt adds no read.
- **Test.** `TestAnAttemptThatIsStoppedInATypedCallLeavesNoNeedForTheWholeFile`.
