# Three texts misled an operator (D81)

**How it showed, and the fixes.**

- Among 10 peers, `vote size rate_ppm=900000` was refused with "popular = 0.5 would list an item with one report; raise it to 0.5 or more". The message blamed the share whatever the cause. It now names the rate, if the share is high enough.
- `make demo` said that a new network uses claims. It uses stamps.
- The compose file's steps for a gateway left the plain milter running on the same port. They now remove it first. That was not run with Docker.

**Test.** `TestARateThatIsTooLowIsNotBlamedOnTheShare`, in `internal/network/roster`. The other two are words alone.

**Cost.** None.

**Found by** testers.
