# `rotate token` locked the operator out of an older cluster

- **Found by.** A tester of joining and rotating, a model that wrote none of the code.
- **How it showed.** Against release 0.3, `rotate token` replaced the only copy of the operator's token with one that the cluster refused.
  `node token` printed a token that did not work. The changelog warned against both, and nothing enforced it.
- **Cause.** The change was a new field of `Configure`. An older gateway or leader passed over it, and reported success.
- **Fix.** It is a call of its own, which an older gateway lacks. A newer one refuses it until every node has said that it can honour it.
- **Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
