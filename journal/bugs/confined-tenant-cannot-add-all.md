# A confined tenant could not git add -A

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** With a read prefix, `git add -A` died on a built `*.o` file.

**Cause.** The worker obeys a `.gitignore` that the tenant may not read, so git staged scratch and was refused.

**Fix.** Such a tenant's git is given the names of its scratch as its default `core.excludesFile`. The patterns stay hidden.

**Test.** `faults/run git/confined-tenant-cannot-add-all`, and `TestAConfinedTenantsGitKnowsItsScratch`.
