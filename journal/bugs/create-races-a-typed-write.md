# `open` with `O_CREAT` failed with `EEXIST`

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** It did so without `O_EXCL`, when a typed call made the same name at that moment.
- **Cause.** The kernel had looked the name up, found nothing, and asked the mount to create it.
- **Fix.** The mount answers `ESTALE`, so the kernel looks again and applies the caller's flags.
- **Test.** [faults/branch/create-races-a-typed-write.sh](../../faults/agents/create-races-a-typed-write.sh). It is a race, so the old code can pass by luck.
