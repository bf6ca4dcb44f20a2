# Claims: a bound on being overtaken

The token bounds aborts, and nothing bounded waiting. A waiter deliberately stands in the way of few others, so that waits do not spread. A tester found three
streams of young runs that therefore kept an old one waiting for ever, each through another rule.

**Options.** One more rule for each stream would have left the next to be found. Having every waiter queue at all its keys is what [made waits spread](landing-any-mix.md) before.

**What was built.** A waiter counts the younger runs that took one of its keys after it began to wait, and that it then had to wait for. At five it claims all the keys that it asks for.
Younger runs may not take those, though their commits still pass. A claim is like a place in line: a deadlock, or a tenant that outranks the claimant's, gets past it.
It lapses while one holder has been in the way for longer than all the wait before, so a hung holder does not stop everyone at the claimant's other keys.

**Cost.** The load model's reports for `tidewater -scale 0.2` and `coding-agents` are the same to the digit with and without claims. The three scripts end in 16 to 22 s.
