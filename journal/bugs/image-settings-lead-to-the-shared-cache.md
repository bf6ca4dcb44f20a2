# An image's settings file led to the shared cache

- **Found by.** A tester of the guards, a model that wrote none of the code.
- **How it showed.** An image's `/etc/profile` kept a tool's state in `/cache`, and a run landed what another's dry run had built there.
- **Cause.** Only an image's variables were pointed away from `/cache`, and the whole shared folder was in every sandbox.
- **Fix.** A worker reads an image's settings and scripts once. If one names a path in `/cache`, each run with that image gets an empty `/cache` of its own, unless its command or `-e` names one.
- **Test.** `TestAnImageUsesTheCacheIfItsSettingsNameIt`, and `faults/images/image-settings-lead-to-the-shared-cache.sh`.

**Cost.** With such an image Go and pip start cold, and no sandbox is used twice. That was not timed.
Doing so for every image would be exact, and would make all of them cold. A path that is compiled into a program is still shared, and so is the image's own path in a run that asks for the shared folder.
