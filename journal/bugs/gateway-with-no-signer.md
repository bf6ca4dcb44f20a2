# A gateway with no signer gave no reason

Since [sequencers sign handshakes](../joining-and-rotating.md), a gateway that reached none failed every TLS handshake.
In 0.3, `status` and `/healthz` had said what was wrong.

A client cannot tell such a gateway from a removed one, so `status` cannot be given back whole. The gateway now shows its
certificate for nodes instead. Clients still refuse that, but its role tells them the cause, and they wait as they do for an
election. A probe that does not verify reaches `/healthz` and `/metrics`. After a second with no signature, a handshake
costs a second call to a sequencer.

Python takes a wrong certificate as final, and would not move to another gateway. So a caller that asks for the name
`branchyard`, as it does, still gets a failed handshake.

Trials on a TLS cluster showed two mistakes in the first version. A new client gave up at once, as on a wrong address.
And a gateway that got its new file before the sequencers did answered 200 while it turned every client away.

Tests: `TestAGatewayWithNoSignerTellsClientsAndProbes`, `TestAClientWaitsForAGatewayThatHasNoSignerAndSaysWhy` and
`TestARemovedGatewaysFileConvincesNoClient`.
