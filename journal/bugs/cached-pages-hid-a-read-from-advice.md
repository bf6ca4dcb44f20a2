# Cached pages hid a read from the dashboard's advice

A run read a file and then appended to it, and its conflict said `appended`. The dashboard then offered the `append` rule, which is wrong for such a run.
The read itself was recorded and validated. But the branch noted that content was read only when it served the bytes, and [kept inodes](../the-mounts-floor.md) and ready replies serve none.

The mount now tells the branch whenever a lookup hands out an inode that has pages. So a blind append to such a file gets no advice, which is the safe mistake.
`TestAnAppendAfterReadingCachedPagesIsNotBlind` failed without that.
