# An image's option led to the shared cache

**How it showed.** By reading. With `MAVEN_OPTS=-Dmaven.repo.local=/cache/m2` in an image, all of a tenant's runs had one folder of installed snapshots. An image's `PIP_CACHE_DIR=/cache/pip` left pip cold, where 0.5 was warm.

**Cause.** A path in `/cache` was moved only if it was a whole value, or a whole part of a list.

**Fix.** It is also moved in an option and in a `file:` URL. Pip's leads to the usual folder, whose downloads are shared. A path in a file of settings is not seen.

**Test.** `TestOnlyKnownCachesAreShared` and `TestAnImagesPathsInTheCacheAreTheRunsOwn`.
