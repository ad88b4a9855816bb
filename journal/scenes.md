# Scenes that outlive the protocol

## The problem

The last change of protocol brought 110 bugs, partly because tests were retired and not ported. At 958722a, 177 of the 323 ambushes named kinds of message,
on three drivers. Two things would have gone blind without a failure: a filter for a kind that is no longer sent drops nothing, and the lab's liar passed any kind that it did not know on honestly.

## Options

| option | why, or why not |
|---|---|
| One schedule for all scenes | The simplest driver. But the three differed in when a frame is read, in their links and in their seeds, so about half of the tests would have played something new. Not tried. |
| **One driver with two switches** | `meshed` and `readsAtTick` give all three schedules. Chosen. |
| A `Protocol` interface, to play two cores side by side | The core is being changed in place, a rule at a time, so there is never a second. |

Rules name purposes, and one table maps kinds to those. A kind that is missing from it, or from the liar's table, panics. A rule that meets no message fails its test.
All forging and parsing of the messages that get a report saved is in `counting_test.go`, but for a lone reporter's, which is in `lone_reporter_test.go`.

## How the port was checked

Passing shows little, since a filter that is too narrow passes too. So old and new drivers were both made to sum up every frame that a peer sent, with its sender, receiver and tick, on the same core.
Of the 471 tests and subtests that use a driver, 469 gave the same sum. One had been rewritten meanwhile, as its bug was fixed. The other, `TestAFalseCertificateThatWasNotYetCheckedIsServedToNobody`,
sent as many frames; it asks for things in the order of a map. Every marked test still failed for its reason, and all ten bugs that are planted for the ambushes were caught.

The sums did catch a mistake: the first port did not count a peer's starts. That changed some 200 schedules, and only three tests noticed.

The check for idle rules found three that had never met a message in some case. Each is sound, and is now marked `MayBeIdle`.

## What is left

Votes, proposals, updates, answers and heartbeats are still forged in the scenes that attack them. `Tap` hides its condition from the check for idle rules.
