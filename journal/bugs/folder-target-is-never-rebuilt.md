# A committed folder that is a target is never rebuilt

**Who found it.** A tester of file times, a model that wrote none of the code.

**How it showed.** With `site: page`, a later commit changed `page`, and no run's `make` filled `site` again. Release 0.5 does the same, unless the file was ahead of the clock. A `git pull` gets it right, and a clone only by luck.

**Cause.** No commit says when a folder's names changed, so a folder is shown as newer than every commit. A rule that has it as a prerequisite needs that.

**Why it is open.** The stores would have to keep a time for each folder, and write it with every creation and removal in it. A folder that is ignored, as `node_modules` is, is the branch's own and has its true time.

**Test.** `faults/times/folder-target-is-never-rebuilt.sh`, which is expected to fail.
