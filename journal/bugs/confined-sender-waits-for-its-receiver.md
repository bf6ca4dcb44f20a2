# A sender that was confined waits for its receiver

**Who found it.** A tester of [tentative attempts](../tentative-attempts.md), a model that wrote none of the code.

**How it showed.** A run held 640 MiB of a worker's 1,000, and waited for a message. Its sender started tentatively, lost that attempt, and then waited for the receiver's memory.
Before tentative attempts, both landed. There were three ways to lose the attempt.

| the sender | cause | state |
| --- | --- | --- |
| is tiny, but loses a conflict and comes back with a reservation | Such an attempt cannot be tentative, and the [guess that it is the sender](receivers-keep-out-their-sender.md) was not made for it either. It waited with its reservation held | Fixed: the guess is made for it |
| is tiny, but two other confined runs take 80 MiB each | Each is given the same free memory. When that ran short, all confined sandboxes were evicted | Fixed: the largest go first, and no more than it takes |
| needs 115 to 130 MiB, where its room is 98 | It would fit below the point of eviction, but a run is tried only once | Fixed: its room reaches that point, and is 132 MiB here |

Reading the eviction showed another mistake, which only a unit test has repeated. While an evicted confined sandbox was still on its way out, the next round evicted another tenant's largest run. Its memory now counts as freed.

**What was weighed for the last case.** Making the guess for a run that has outgrown its room brings the evictions back: with the guess, a sender of 170 MiB got its receiver killed.
The larger room has no margin of its own, but confined sandboxes are evicted first. Beside the same receiver, 44 runs that asked for 300 MiB outgrew it, alone or two at once, and the receiver lived.
A sender that needs more than that room still waits for its receiver, since both do not fit. So, by the code, does one whose only tentative attempt was evicted for others' growth.

**Tests.** `tenants/confined-sender-waits-for-its-receiver` has a case for each. `TestATentativeAttemptMayTakeAllThatCostsNoEviction`, `TestASenderThatComesBackWithReservationsIsNotKeptOut` and `TestWhoIsEvicted` fail without the fixes.
