# A gateway's waiting mail was sent in one burst, and what was refused was dropped (D74, D87)

**How it showed.** A node was paused for 50 s while its gateway got 80 letters a second. Up to 35% of them were never reported, with no word in the log, and so were 10% of the next ten seconds' letters.

**Cause.** The fix for [D64](a-gateway-lost-mail-in-a-pause.md) sent each message once, as fast as it could, and ignored the answer. 4,000 letters are more than twice what a node takes in a burst.

**Fix.** Waiting mail uses what live mail leaves of two thirds of a node's burst and four fifths of its rate. It is sent again while the node is over its rate or does not answer, and what is given up is logged.

**What failed.** A fixed third of the rate was too slow beside little live mail, with 22% still waiting after half a minute, and too fast beside much.
Live mail was then charged for both schemes, and for repeats, so from 140 letters a second the waiting mail starved beside a node that was half idle (D87, found by a tester of this fix). Test: `TestMailThatWaitedUsesWhatLiveMailReallyLeaves`.

**Test.** `TestMailThatWaitedIsAllReportedAndCrowdsOutNone`, in `internal/mail/scan`. Before, 2,549 of its 4,800 letters were reported.
Since D87 its letters differ, as its stand-in for a node charges for repeats, which a real one does not. A second reader found it as strict: both versions catch the same five planted faults of pacing and retrying.

**Cost.** A full queue of letters with three keys takes 20 s or more to send. What is still waiting when its stamps expire is lost, and logged: so if live mail takes the whole rate for ten minutes.

**Found by** a tester, on real processes, attacking the fix for D64.
