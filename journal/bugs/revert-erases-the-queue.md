# `revert --all-of` erased a tenant's queue

- **Found by.** A tester of the queue, a model that wrote none of the code, before the queue was released.
- **How it showed.** After `revert --all-of TENANT`, the tenant's campaign was gone with all of its accepted runs. If another tenant had queued runs since, the revert failed instead.
- **Cause.** The queue is stored by commits in the tenant's name. Listings left those out, but `revert` reads the history itself.
- **Fix.** `revert` passes over them, and neither it nor `apply` finds one by id. The other readers of the history at a worker look only at files and markers.
- **Test.** `TestRevertingATenantsCommitsLeavesItsQueue`.
