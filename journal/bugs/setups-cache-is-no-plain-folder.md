# After a set-up, `/cache` is not quite the folder that the step left

- **Who found it.** A tester, a model that wrote none of the code.
- **How it shows.** A check that would pass after its step on a disk refuses a good change. Renaming a folder that the step made in `/cache` fails with `EXDEV`, and a write to one of its hard links there splits it. When the step is skipped, its files there are also older than the checkout.
- **Cause.** The check gets an unprivileged overlay, which has neither `redirect_dir` nor `index`, and shows the lower files' times.
- **Why it is open.** A copy for each check costs as much as the cache is large, and so would giving each file a new time.
- **Test.** The script of this name.
