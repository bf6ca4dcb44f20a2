# A hidden key came back from a host that cuts its echoes short

- **Who found it.** A tester, a model that wrote none of the proxy.
- **How it showed.** Only a whole key was masked. An agent padded a header until the host cut off the key's last letter, or its first.
- **A fix that would have been worse.** Masking every long part of a key lets an agent test guesses. It has a model repeat the part that it knows and one more letter, and sees whether that is masked.
  That needs no echo of a header at all. This was reasoned, and not built.
- **Fix.** The mask looks for a key's first third, and hides the word that follows, right or wrong. A cut or a guess then gives that third at most, which also bounds the guess by a stream's delay.
  Nothing may follow a key in its header, little may come before it, and the header may not be repeated. Any other request is refused with the reason.
- **What remains.** A host that drops the start of a key as it was meant to be sent, or that wraps it, shows the rest. So may one that cuts the start off an echo of all headers together.
  Text in a reply that shares a key's first third is masked too.
- **Tests.** Those in [cut_test.go](../../internal/worker/sandbox/hiddenkey/cut_test.go).
