# A run that was stopped in a typed call held the whole lockfile

- **Found by.** `tidewater` at scale 10 on 1,008 workers, at 3a3fe889.
- **How it showed.** 16% of the commits to the lockfile were parked, where the model had 0.7%. `reservations` showed thousands behind one ordinary run at a time.
- **Cause.** A typed call that fails depends on the whole file, since its error may tell of the content. The call also reads the merge policy, and a doomed attempt can be stopped there.
  That counted as such an error. A later attempt then took its turn at the whole file, and held it while it thought. It needs a lookup that takes over 250 ms, or a file that has not changed, so small clusters never showed it.
- **Fix.** An error that ends the attempt adds no read.
- **Test.** `TestAnAttemptThatIsStoppedInATypedCallLeavesNoNeedForTheWholeFile`.

## A second way to the same hold

The trial of fa3422f9 had that fix, and its record also gives 16%. The policy is not the cause. In the load model (`-drain 1s`, seed 1), the lockfile's commits are parked for over 100 ms no more often than others:

| `tidewater` | runs | all commits | the lockfile's | sixth attempts |
| --- | ---: | ---: | ---: | ---: |
| scale 1, 150 s | 597,682 | 0.41% | 0.40% | 0 |
| scale 10, 100 s | 3,977,904 | 0.52% | 0.49% | 0 |

So we read the worker's code for other ways in which a typed call comes to hold the whole file, and found two.

- **A call that finds no memory** counted as a read of the whole file. If a conflict stopped the attempt before its agent had exited, later attempts held that file.
  In that trial 18,995 runs failed, nearly all at the lockfile and for want of memory. Such a call now adds no read. `TestATypedCallThatFindsNoMemoryLeavesNoNeedForTheWholeFile` fails without the fix.
- **A sixth attempt** holds the whole file from when it comes to it, since it must not lose. That stays.

We did not reproduce the 16%, and have no list of that trial's holders. That the first of these caused it is an inference.
