# An image's settings file leads to the shared cache (open)

- **Found by.** A tester of the guards, a model that wrote none of the code.
- **How it shows.** An image's `/etc/profile` keeps a tool's state in `/cache`, and a run lands what another's dry run built there.
- **Cause.** Only an image's variables are pointed away from `/cache`, and the whole shared folder is in every sandbox.
- **Not yet tried.** Showing a run with an image only those parts of `/cache` that the runtime or the run's `-e` names.
- **Test.** `faults/images/image-settings-lead-to-the-shared-cache.sh`, which is expected to fail.
