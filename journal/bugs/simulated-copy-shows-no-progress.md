# A simulated store showed no progress while it copied history

- **Found by.** Seed 8410740, the only failure among 10,000 fresh ones.
- **How it showed.** After a zone's loss, one shard never got its third replica. Two stores took turns at copying it, for 17 s each.
- **Cause.** The simulation's, not the product's. A partial shard has no durable index, so a real store reports each page of history as a step. The simulated one reported none, and the leader rightly gave up a copy that seemed stuck.
- **A wrong guess.** That the copy was only slow, since it asks dead peers too. Asking each peer in turn passed the seed, by ending the copy in time. But with the old loop, ten times the limit still failed.
- **Fix.** The simulated store reports those pages. No limit changed, and a copy that gets no page is still given up.
- **Test.** That seed, which fails without the fix.
