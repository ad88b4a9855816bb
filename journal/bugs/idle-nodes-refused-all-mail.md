# Idle nodes refused all mail (L301)

**Fixed.** **Found by** a model that had not written the code, among five real nodes.

**How it showed.** A burst of 20 s backed the nodes up. Their clients went on at 1,000 fingerprints a second, and did not send refused batches again. All five then took nothing for 80 s, with nothing pending. In another network that lasted eight minutes.

**Cause.** A backed-up node numbers what it refuses, and calls the numbers at a pace. Numbers that never came again wasted their turns. The pace is at most twice what has lately been saved, so it fell to 28 a second, while the line grew by 1,000. Only 10 s with no refusal ended that, so a client that obeyed `Retry-After` prolonged it.

**Fix.** A turn is no longer wasted. Once turns have gone untaken for as long as a relay needs to send a batch again, which is 2 s, they go to whoever comes, unless the node is pressed. So a node takes mail at its pace from any client, and the pace grows. Relays that do send again keep their order, which matters in a network with no window.

| option | why not |
|---|---|
| skip the line while nothing is pending | light mail is always pending at a real relay, so the rest would stay shut out |
| no line where there is a window | it mends only networks with one. It was one of [the four patches](../the-collapse.md) that did nothing at full size |

The line itself should go with [the one budget](../one-budget.md).

**Test.** `TestMailThatIsNeverSentAgainShutsNoOtherOut`. Before, it refused 40 of 40 batches with no report pending. Our first scene, a burst alone, passed without the fix: the pace must first have sunk.
