# `verify` killed its gateway

**Who found it.** A tester of the limits, a model that wrote none of the code.

**How it showed.** With 600 MiB of messages waiting, `verify` got a gateway of 512 MiB killed for memory.

**Cause.** Its model holds every name, merged file and waiting message, and nothing counted those. It also read up to 4,096 commits ahead, however large.

**Fix.** It reads 8 MiB ahead. It ends with an error that names the cause once the gateway's live heap passes three fifths of its memory. That measures what an estimate would miss, such as a second `verify` or the queue. Such a workspace still needs a larger gateway to be proved whole.

**Test.** `TestOnlyWorkThatKeepsTooMuchIsGivenUp`, and the tester's script by hand.
