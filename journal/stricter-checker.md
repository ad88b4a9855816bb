# A checker as strict as the brief

The checker passed a run in which liars buried 431 of 626 real campaigns ([F9](outside.md)). It asked only about mail that
nodes had accepted, so a network that refused its mail owed nothing. The rules are in [docs/promises.md](../docs/promises.md);
this is how we chose the new ones. Figures were measured in the simulator, on a busy machine.

| F9's trace: 48 peers, 2,000 items of junk a second | cases of `listed` | violations | never listed | junk listed |
|---|--:|--:|--:|--:|
| as found, at `bc6911a` | | 0 | 431 | 77,809 |
| now | 626 | 486 | 431 | 77,809 |

## What falls due

- **Offers, not acceptances.** An offer to a running peer counts like an acceptance, half a second later, which is as long as the lab keeps mail to fill a request.
- **The rate.** We first thought of a token bucket. But it would call part of a flood "within the rate" while the lab's own queue
  held that part behind the rest. So the checker keeps a queue for each peer, served at 1,000 a second, and mail is beyond the
  rate if it would wait there more than a second. No answer of a node comes into it.
- **More than an instant.** Asking for 95% at the deadline only moves the instant. Asking for it throughout fails a network of 19 honest peers
  whenever one blinks. We ask for one unbroken epoch that begins by the deadline, and leave out peers that have a fault to explain them.
- **Stale time.** A share of all peers' time would hide one peer frozen for 14 minutes among a thousand (F8), and a limit on one stretch would miss a
  peer that flickers. The limit is for each peer: 5 s in any minute. Attacks excuse nothing until half of its neighbours take part.

## What a peer must stand by

A peer that has shown an entry owes it until it expires, across restarts. After a wipe it owes it only if most honest peers
had shown it and kept their disks: liars can show an edition to one peer alone, and nobody could give that back.
A tally below the signer's receipts has no such exception, since a member can always say nothing.

## True junk

The guarantee of fairness speaks of how often a jury has served each holder. A client cannot see that, and a network could
raise it at will. So the checker works levels out from the trace, as if everything that could be listed were. That overstates
the levels of liars' victims where a network refuses junk, so it sets aside somewhat more than the guarantee does.
Nothing is set aside unless junk outnumbers popular items, or liars flood with claims.

With 36 peers, every `junk` workload keeps every promise under both schemes: 12 liars make only 99 items a second. The test of F9 therefore gives each
of six liars 1,000 a second. It is the cheapest that we found to fail with epochs of 10 s: 1,350 items a second for two epochs did not,
nor did 1,800 for one. Epochs of 5 s fail sooner, but are shorter than the guarantee's own bound of 15 s.

On 36 real processes, `tallylab trace junk --nodes 36 --epochs 3 --scheme S | tallylab run -` also keeps every promise. Each row is one run, on a busy machine.

| scheme | real campaigns, all listed | junk listed | flag p50, p99 (s) | a peer's CPU | kB/s in |
|---|--:|--:|--:|--:|--:|
| `stamp` | 487 | 5,940 | 1.0, 1.6 | 2.0% | 350 |
| `claim` | 487 | 9,088 | 1.0, 1.6 | 4.5% | 660 |

## Lost machines

A lost machine takes its deliveries with it, and true entries then look false. Letting its peers hold anything leaves promise 2
unable to fail. Having each machine record two others' offers would triple them in every history. So `check` takes the trace, and without it says that
promise 2 is untested.

## What the new rules found

- **Mail refused after a restart.** In one seed a peer restarted at t=49.2 and refused mail until it had an epoch, at 53.7. The other three holders' mail
  expired at 52, and the item was never listed. A change to the simulator then gave that seed other mishaps, so the case has a test of its own, which is expected to fail.
- **A fault in the checker.** A simulated restart can take no time, so it left no outage to excuse being stale.
- **A fault in the liars.** Under `claim` they signed with each other's keys, so a flood by two of four liars was listed, and called a violation.
  We first had the checker count every attacking liar as a holder. A review undid that: it would also pass a node that listed an item on one
  liar's claim. A liar now signs only for those that the trace told to claim the item, and forges the rest.

## A review of the changed tests

Someone who wrote none of this compared each changed fault test with its old form. Besides the rule for claims, three things had been lost, and have tests again:
refused mail is timed to the end of the watch; so is a peer that stays stale; and a timeout shortens as the strain falls.
That last was half of the fix for [seed 103001](long-soak.md#slow-liars-were-taken-for-overload), which now meets other mishaps: it passes with the other half taken out,
though a test in `internal/count/post` does not. **A seed guards its bug only until the simulator's draws change,** so a fix needs a test that sets its case up.
