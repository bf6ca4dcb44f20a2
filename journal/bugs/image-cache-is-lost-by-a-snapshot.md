# A snapshot lost an image's cache

- **Found by.** A tester of the fixes, a model that wrote none of the code.
- **How it showed.** An image named `/cache/store` in a variable and in a script. A snapshot that kept `~/.cache` lacked what a branch had put there.
- **Cause.** [Such an image's run](image-settings-lead-to-the-shared-cache.md) got a check's variables with its private `/cache`, and those are not moved to `~/.cache`.
- **Fix.** It keeps the private `/cache`, and its variables lead to `~/.cache` as any agent's do. Only Go's build cache stays in `/cache`.
- **Test.** `TestAnImagesPathsInTheCacheAreTheRunsOwn`.
