# Members that lacked nothing were not ready for five epochs (K13, K14)

**Tests:** `internal/lab/ambush/readiness_test.go`; `TestAFolderIsUnusedOnlyUntilItsFirstStart` in `internal/node`.

Both came of [the stricter catching up](members-signed-low-counts.md). Meanwhile such members signed nothing for two epochs, so tallies had no count.

**K13.** Among four peers with one silent, or six with two, a member that restarted never found a majority without itself.
That many are asked so that liars cannot be all of them. But liars are a third of the roster at most, and where that is under half of the committee, half will do.

**K14.** A network works once half of its founders do, so the rest start on empty disks in a working network. Where they were half of a committee, they took themselves for wiped.
That was so in four of eight simulated foundings of 20 to 100 peers, in a random order over 30 to 80 s.

No message can tell the two apart: a few early founders look just like liars who vouch for a wiped committee. But a folder can.
Whatever makes a peer's key leaves the file `unused` beside it, and the node removes that before it first runs as a member. For that run it catches up as if it had kept its disk.

`tallylab up` also wrote `cluster.json` while nodes were still catching up. It now waits for that.

**Cost.** One more file. A copy of a whole folder from before its first start is, once restored, an old disk and not an empty one.

**Found by** a developer who was mending or attacking the code beside it.
