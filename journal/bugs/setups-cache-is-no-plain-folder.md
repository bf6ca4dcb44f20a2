# After a set-up, `/cache` is not quite the folder that the step left

- **Who found it.** A tester, a model that wrote none of the code.
- **How it showed.** A check that would pass after its step on a disk refused a good change, and a bad one could land. Renaming a folder that the step made in `/cache` fails with `EXDEV`, and a write to one of its hard links there splits it. When the step is skipped, its files there are also older than the checkout.
- **Cause.** The check gets an unprivileged overlay, which has neither `redirect_dir` nor `index`, and shows the lower files' times.
- **Fix.** Each check gets [a plain copy](../exact-shortcuts.md), with its hard links and times. Copies wait for each other once they would take more room than they leave.
- **Test.** The script of this name, and `TestEachCheckHasAPlainCopyOfWhatTheStepLeft`.

After a step that only compiles Go, a check still has an overlay, since each package's tests have a sandbox of their own. Go makes no hard links, but a check cannot rename Go's folders. The script's case `go` shows that. A plain copy of Go's cache for each sandbox would mend it, and was not built.

The copied files were older than the checkout, as its case `time` showed. Giving them new times was tried, and a second tester broke it: all fell in the check's own second, so Python ran old bytecode and a bad change landed, and `tar --compare` refused a good one. That tester also filled a disk with twelve copies, and found that git takes a copied work tree for edited. A step that leaves one now runs each time.

**The times, fixed.** The copy keeps its times, and the checkout goes back instead. The mount shows it as made when the step's was, and the step's files in the workspace have their first times. So all is as if the check had started late. Nothing that lands has those times. Files' change times are not moved.
That failed at first for a file from an earlier commit: a checkout shows those up to 100 ms before what it gave as its earliest time. The same mistake let a step that copies such a file with its time be kept.
