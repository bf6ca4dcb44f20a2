# A kept set-up loses hard links and directories' modes

- **Who found it.** A tester, a model that wrote none of the code, by comparing warm and cold checks after 32 kinds of step.
- **How it showed.** A step makes a hard link, or a directory of mode 700, in the workspace. A check that skips the step finds two separate files, or mode 755. So its verdict can differ. A hard link in `/cache` behaved the same warm and cold.
- **Cause.** A `branch.Write` has only a path, a file's mode and a size.
- **Fix.** Not keeping such a step would be sound, but some npm packages link their programs as they install, and `npm ci` would then run for each check. So the record carries both, as a branch does from one mount to the next.
- **Test.** The script of this name.
