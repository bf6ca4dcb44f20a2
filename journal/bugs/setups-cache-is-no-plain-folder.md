# After a set-up, `/cache` is not quite the folder that the step left

- **Who found it.** A tester, a model that wrote none of the code.
- **How it showed.** A check that would pass after its step on a disk refused a good change, and a bad one could land. Renaming a folder that the step made in `/cache` fails with `EXDEV`, and a write to one of its hard links there splits it. When the step is skipped, its files there are also older than the checkout.
- **Cause.** The check gets an unprivileged overlay, which has neither `redirect_dir` nor `index`, and shows the lower files' times.
- **Fix.** Each check gets [a plain copy](../exact-shortcuts.md), with its hard links and times. Copies wait for each other once they would take more room than they leave.
- **Test.** The script of this name, and `TestEachCheckHasAPlainCopyOfWhatTheStepLeft`.

After a step that only compiles Go, a check still has an overlay, since each package's tests have a sandbox of their own. Go makes no hard links, but a check cannot rename Go's folders. The script's case `go` shows that.

The files are still older than the checkout, as its case `time` shows. Giving them new times was tried, and a second tester broke it: all fell in the check's own second, so Python ran old bytecode and a bad change landed, and `tar --compare` refused a good one. That tester also filled a disk with twelve copies, and found that git takes a copied work tree for edited. A step that leaves one now runs each time.
