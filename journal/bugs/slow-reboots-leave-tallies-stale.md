# Slow reboots leave tallies stale while a member is away (J44): open

**Found by** a model that attacked the fix of J23 on real processes, and had not written it.

**How it shows.** Two of seven are away, and two more are rebooted, which takes 15 s. All five then stay unready, and tallies stale.

**Cause.** The three that ran on lost touch meanwhile, so they cannot vouch for that time. Nor can the rebooted two, whose disks may be snapshots.

**Why it stays.** The five see the same if the other four were only cut off, and saved a report, before two stopped and two were booted from snapshots. To sign would then give a low count, which was U8. No fix was tried.

**Expected to fail:** `window.TestKeepersCatchUpAfterASlowRebootWhileTwoAreAway`, and for [late founders](absent-founders-keep-others-catching-up.md) `ambush.TestManyLateFoundersWithCopiedFoldersCatchUpThoughSomeNeverStart`.
