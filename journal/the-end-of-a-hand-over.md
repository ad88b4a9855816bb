# When a hand-over ends

## The problem

Heirs need the word of half of each former committee. A member gives up its word when it releases its rows, and when its operator replaces its disk, and it never has that word again.
Neither was tied to the heirs. `ready` ignored the hand-over, so [the manual's procedure lost reports](bugs/a-rebuilt-member-was-ready-without-the-window.md). A release guessed from neighbours, so [members that came late could never inherit](bugs/members-that-missed-a-hand-over-left-tallies-stale.md).

## What we chose

One condition ends a hand-over: half of every present committee has inherited and dealt. A release waits for it, and so does the readiness of a member that has no word to give.

| option | outcome |
|---|---|
| Ready once the member itself has inherited | Only on paper. It keeps the reports, but other committees may still need the word of the next member to be wiped |
| Release once most neighbours have inherited, and wait up to 96 epochs for those that say they have not | Built, and deleted. A committee that is away says nothing, and with two hops most committees are no neighbours |
| Wait for the end for as long as it takes | Only on paper. After a wipe of most of a former committee there is none, and the wiped would be unready for a week |
| Give up an epoch after the mates have dealt | The first trial. Full machines put their visits off for longer than that, and so can a slow committee elsewhere |
| **Give up once nothing has moved for an epoch, and then warn** | Kept. A liar can add an epoch once with its Level and once as an heir, and can claim to deal for twelve epochs. That matters only where the honest members cannot end the hand-over |

That alone kept five members with empty disks unready for an epoch, though all had heard each other, and failed `TestAMemberThatIsNobodysNeighbourFetchesTheRosters`. A member now gives up at once if every former member has given it all, and it still cannot inherit.

The first trial also took only a member that had joined with this very version for new. One that joined with the last, and had yet to inherit under that, was ready at once.

In that trial, folders of 255bbc7b that were stopped during a hand-over opened whole and were refilled. No test was loosened. Its scripts for O300, H304, U234, H305, W307 and O304 all passed, and U233's was wrong in two runs of four.

`TestANewcomerVisitsNobodyWhileTheOthersMayBeDealing` forbade all visits, for the sake of the rows that they bring. A newcomer now asks early who has inherited, so its successor forbids only visits with rows.

## What it costs

- Early in a version, new and wiped members are unready for two or three epochs. They sign the counts that they can vouch for meanwhile.
- Among up to 4,096 members, each version and each wipe take a further round of visits. While most of any committee are away, nobody releases, and a wiped member waits for an epoch.
- In larger networks nobody inherits, so such a member waits only while its mates deal. One lying mate can stretch that to three epochs, and half of a committee to a window.

## What remains

These leave tallies stale, and never low. Members then warn.

- Most of a former committee are wiped at once, and [no bystander can speak for them](bugs/an-unfinished-hand-over-left-tallies-stale.md).
- On paper, liars claim to have inherited, and fall silent after the release, while enough of their honest mates are away.
- On paper, liars keep all eight of a peer's visits alive, and never give a Level.
