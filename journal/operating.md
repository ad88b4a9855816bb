# A node that is easy to run

## Telling an operator that the clock is wrong

A node with a bad clock says only "catching up", with every link up. We wanted `doctor` to name the cause.

| option | |
|---|---|
| ask the kernel | says whether a time service runs, not whether the time is right. Kept, as a warning |
| ask an NTP server | one more party, and a port that may be closed |
| put wall time in pulses | a change to the protocol, for a diagnosis |
| see when editions come | each names its slot, so its time; a jury has vouched for that within 5 s. Chosen |

We first took the newest edition, and ran 16 nodes of which six had clocks off by 4 s, 40 s and an hour,
each way. The nodes with true clocks measured -3.8 s, and would have been told that they were slow: the peer that
was 4 s fast was an editor, and jurors sign up to 5 s early. With the median of 15 editions, a node with a true clock was
not accused, and -4 s, +40 s and -1 h were reported as 3.8 s, 40.2 s and 59 min 59.8 s. A fast clock looks
like a slow network, so we allow 5 s that way, and +4 s goes unreported.

## Who may call the API

Checking the origin of posts does not stop DNS rebinding, in which the attacker's page *is* the origin. A token
for everyone would, but the API is promised to plain clients on loopback. So without the token the node answers
only to names that an outsider cannot own. Once a token is set, loopback needs it too: otherwise a proxy
on the same machine would open the API to the world, and an operator who tried without it would see it work.

## Ready

To systemd a node is ready when it listens. Waiting for an epoch would hang the first nodes of a new
network, and hold Postfix up at boot. `/v1/ready` is the strict one.

## Trying the guide

We ran the guide's commands for the trial, founding, joining and the token as an ordinary user, in a fresh Debian 12
container with its own systemd and Postfix (founding and joining with epochs of 10 s). From installing the package to
sending a message that arrived marked took 9 s. That run is by hand; `make test-mail` checks the package, and
compares the system calls of a traced node and milter with their units. Writing and trying it showed:

- The node calls `sched_setattr`, which the usual `~@resources` forbids. Allowing it, systemd rates the
  node's exposure 1.4 of 10, and the milter's 1.2.
- A trial network's second node took port 7402, the milter's. Nodes are now ten ports apart.
- `doctor` failed a newcomer who had done everything right, and whose roster had not yet begun.
- Our example of spam was too short to be counted.

Then one of us who had written none of it followed the whole guide in another such container, through to a rejection under `stamp` and under `dkim`.
The programs worked; the text did not always. In the trial's `dkim,claim` network, `check` and `dig` denied a listed claim, since they look under the first scheme:
the guide now names the scheme, and so does `check`'s answer. Several commands lacked `sudo`, or named a folder or a message that the reader did not have.

We build the package with `dpkg-deb` and a script, not a packaging tool. It is not fit for Debian's archive: it is
static, and has no changelog or manual page.
