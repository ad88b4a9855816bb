# Mending the handover: write-offs, old disks, bars and followers

Models that had not written the code found three wrong answers in [the handover](handover.md): two by [a check from outside](bugs/four-gaps-around-the-handover.md), and one by [reading the changed tests](ported-tests.md#a-second-reading-of-all-since-546f15f5). A fourth was left by [the long lease](the-long-lease.md). Results are in virtual time, unless they say otherwise.

## Write-offs (D37)

The keys that a write-off lacked counted as signers of the handover. Every drop is a write-off, so with two of nine dropped, four began a version while five went on behind a cut. They denied a listing from the version's first epoch, where 546f15f5 did from its fourth.

| option | result |
|---|---|
| Count those keys only after three epochs, as 546f15f5 did | Not built. It puts the wrong answer off, and mends nothing |
| A member that has reached no authority for three days stops signing | Not built. It does nothing for a draft or an expulsion, and all would be stale once the authorities had been down for so long |
| Half of the witnesses always suffice for a handover | Not built. It is safe, but an even network would lose the one vote of slack that K210 needs |
| **No key counts without its signature. Half suffice from the epoch before a write-off is due** | Taken. The scene has no denial in 25 epochs |

The services drop nobody unless half of the members check in, so half was all that they ever needed. Half also meet every majority, so no head can follow.
What is left is a write-off of most members, which only an operator or those members' own requests can bring about. It now waits until the old version has had no head for three epochs, as it has not after a true loss.

At first half sufficed only once the write-off was due. Waiting for every survivor's vote then took about 1 s on real processes, where three votes had taken 0.3 s, and `TestNetworkOutlivesItsFounders` missed its 6 s. So they now sign in the epoch before.

**That rest cannot be closed.** The majority behind the cut sees what it would if a minority were down, and must answer. The others see what they would if the majority were gone, and must recover.

**Cost.** If under half can sign, the version must drop most members. It is no longer enough that it drops some. So liars who check in but do not sign, beside over a sixth that are gone, keep the rest stale until they are expelled.

## A disk that forgets a promise (K210)

| option | result |
|---|---|
| The member's votes stay unsound | Not built. The old side would stop denying, but bare heads would let it list what the new side denies |
| A handover takes one vote more | Not built. A bare majority would then stop at every daily version, and not only after a reboot |
| A promise counts only some time after the roster came, so that a short reboot cannot hide one | Not built. Every late version would wait so long, and a power cut is longer |
| Wait only after a restore that is noticed | It costs no reboot anything, but a snapshot of a whole disk is not noticed |
| **Wait after a reboot too, until half of the members besides itself name no later version** | Taken |

An even network pays nothing, since any majority has so many others. An odd one pays only as a bare majority, which from five members on has over 38% away (K213). Clearings draw the same line.
Among three, the absent one may be the lying third, so only a noticed restore waits there (K214). The doubt is logged in every epoch, since a second start would otherwise end it.

On real processes, with the new plane, seven members grew to fourteen and the fourth signer was restored behind the cut. In one run each, 350 of 700 lookups denied what the other side showed before the fix, and none after it.

**A wrong guess.** We first took every start that was not `Intact` for a reboot. A real node says that only with `trust_disk`, so every restart would have waited.

## Whose bar judges an entry (K211)

The bar went by the version that was due in the entry's epoch, so a late roster could move it either way. One rule had patched the way down.

| option | result |
|---|---|
| Go by the epoch in which a version really began | Not built. Both versions can list in that epoch, and peers know it only within bounds |
| Jurors sign the status | Not built. Stored updates have none, so the bars would stay too |
| **An entry keeps its jury's version, and no later version enters its bar** | Taken. It replaces `Bars.WentOn` |

The list has one table for each epoch and version, so an entry takes no more memory. A jury no longer counts claims by a later version's newcomers, for which its bar does not allow. Only the old plane sent it any.
`verify` still goes by the due version for a certificate of an earlier release, which has no head.

## A follower's quorum (U207)

Up to 65 members show a listing after the short lease, because a node that liars keep from the rest hears no quorum. A follower with twelve hosts could not notice.

| option | result |
|---|---|
| The long lease from 13 members on | Not built. Refusing spam would come 8 s later in the commonest networks, with followers or without |
| Link to a quorum and a few more | Not built. That is still 40 links of 65, and every host that fails would bring a doubt |
| **Link to all, and give a member 256 places** | Taken. Such a network had room for 69 to 346 followers, and now has for 256 |

The guests' budget of bytes is the same. We have not run 256 followers. Only eight can now share one address, where a network of 40 had room for about 26.

## A storm

`TestNoStatusGoesBackInAStormOfRosters` draws cuts of about half, restarts, one member's restores, and versions that add members or write one off. Before these changes 5 of 40 seeds failed, all by K211. Now 300 of 300 pass.
It never met the other gaps, so it says little about those. Its first form had short cuts of any size, and passed 60 seeds of the old code.

## What stays, and why

- **Y63.** Until most old members are back or written off, they may be denying behind a cut. Without the new version the network would be just as stale, since most of its members are down. The fifteen epochs after which it used to go on were T27. Nor may it score old listings meanwhile, since the old side may have cleared them.
- **U208.** A sound wait is 2.5 s, a head's 9 s and 4 s for the clocks. Promise 1 leaves a short epoch no time for that, and [the attempt](the-long-lease.md) at 20 s broke it.
- **U12 and O2** give `verify` the same bytes and want opposite answers. Only a roster can say that no jury of an earlier protocol was at work, and `vote protocol 8` says it. Services could cast that vote unasked, but it cuts off every member that has yet to upgrade.
- **P166 and B2** are snapshots that leave no trace on any reachable disk. Their files have the attempts.
- **U49.** The member hears ten of sixteen, and all say that it lacks nothing. So it would if six were silent and there were no report, and a tally is then owed.
- **Y21** needs a memory without bound. The node's own week of listings holds five times as many, but no counts, and jurors would have to read a disk for every old proof. We did not build that.
- **P12.** We ran its test's burst under streams for 45 epochs, once each. With an hour's window one peer had shown all 9,000 campaigns after 210 s. With none it showed 7,842, and no more.
