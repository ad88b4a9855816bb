# Saying why a node is stale

"The list is old" was all that a node said, whether its disk was full, its clock wrong, or half of the network gone.
Nothing spoke up before it stopped.

| option | |
|---|---|
| more checks in `doctor` | it has to be run, and the status page would need them again in JavaScript |
| the node works out a cause and warnings, and all three show them | **chosen**: one pure function, `internal/node/health`, tested by a table |

Causes are ordered so that each would also bring about those after it. A node needs no census to judge the whole network: its neighbours are a random sample.
The first warning is at a sixth silent, since liars can add a third at will and juries stop at a half. That is arithmetic, not measurement; among 64 neighbours a true share of a tenth
will set it off at about one node in twenty.

Our first rule for a wrong clock compared epochs and the lateness of updates. It could not tell a fast clock from a network that had stopped, and had to name both.
Heartbeats now carry wall clocks, so it asks the neighbours instead.

It still cannot tell whether silent neighbours are down or out of reach, or whether a jury is short of members through absence or lies. It says both.
