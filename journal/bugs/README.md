# Bugs

Each file tells how a bug was found, its cause, and what was done about it. Search this page for a code from the [known issues](../../docs/known-issues.md) or the [limits](../../docs/limits.md). Those two pages say what can still happen, since most of these bugs have been narrowed after their files were written.

## Open, at least in part

| code | bug |
|---|---|
| X403, X406 | [A sweep moved mail that was allowed by something that its copy had not kept](sweep-moved-mail-allowed-by-what-was-not-kept.md) |
| W410 | [A newcomer waited for members that had gone in an exodus](a-newcomer-waited-for-members-gone-in-an-exodus.md) |
| O404 | [An exodus left every tally stale, with no warning](an-exodus-left-tallies-stale-with-no-warning.md) |
| K312, K344 | [A bystander's word was too easily taken](a-bystanders-word-was-too-easily-taken.md) |
| L300, L304 | [A checkpoint syncs each file in turn](a-checkpoint-syncs-each-file-in-turn.md) |
| L303 | [A half full disk slows catching up](a-half-full-disk-slows-catching-up.md) |
| K309 | [A trusted snapshot denies a listing](a-trusted-snapshot-denies-a-listing.md) |
| K3, K315 | [A claim taken at a start, under a wrong clock, never counted](a-wrong-clock-misdated-claims.md) |
| K319, K321, K323 | [Wanted mail and its lookalikes share a verdict](wanted-mail-and-its-lookalikes-share-a-verdict.md) |
| K310, K311, K314, K318, K322, K324, K325 | [Losses that only the manual named](losses-that-only-the-manual-named.md) |
| V310, V311 | [A cut leaves some mail unsaved](a-cut-leaves-some-mail-unsaved.md) |
| K308 | [A filter hides a late second wave](a-filter-hides-a-late-wave.md) |
| P5 | [A general reboot hid a return to snapshots](a-general-reboot-hid-snapshots.md) |
| Q401 | [Old true reports lift the limit on floods](old-true-reports-lift-the-flood-limit.md) |
| K305 | [A listing that lapsed in an outage was never shown](a-listing-that-lapsed-in-an-outage-was-never-shown.md) |
| W402, W403 | [A lying source can name any holder](a-lying-source-named-any-holder.md) |
| K313 | [Reports that were `taken` were dropped beyond 20,000](taken-reports-were-dropped.md) |
| C280, C281, C282 | [What runs across machines found](../streams-across-machines.md) |
| U261, U262, O410, O412 | [A new key misses the claims of a lost disk](a-new-key-misses-the-claims-of-a-lost-disk.md) |
| S281, S282 | [What a soak found in the plane of streams](../long-soak-fourth.md) |
| U234 | [An unfinished hand-over left tallies stale](an-unfinished-hand-over-left-tallies-stale.md) |
| K213 | [A bare majority waits after a reboot](../mending-the-handover.md) |
| N27, U29 | [Floods held items up in a large network](floods-held-items-up-in-a-large-network.md) |
| J210, J220, J221, M210 | [The plane of streams mends no wiped committee, and floods grow its heap](two-gaps-in-the-plane-of-streams.md) |
| L62, U39 | [The test of roster changes asked for a recount before it was due](a-test-asked-for-a-recount-too-soon.md) |
| U38, U39 | [The outside checks did not know the lease](the-outside-checks-did-not-know-the-lease.md) |
| R19, U35 | [A `move` that was stopped was made anyway](a-stopped-move-was-made.md) |
| R97, U36, U48 | [Setting its modes or its owner again makes an authority's folder seem a copy](setting-modes-again-makes-an-authority-seem-a-copy.md) |
| Y62, J44 | [Founders that never start kept others catching up](absent-founders-keep-others-catching-up.md) |
| Y63, Y65 | [A new majority waits for the old one](a-new-majority-waits-for-the-old-one.md) |
| J44 | [Slow reboots leave tallies stale while a member is away](slow-reboots-leave-tallies-stale.md) |
| U34 | [A long fetch of past listings answers no unlisted mail](a-long-fetch-answers-no-unlisted-mail.md) |
| P12, L130 e | [A slow start dates mail too late](a-slow-start-dates-mail-too-late.md) |
| J84, J90, J92, J93, J94 | [A member that had been away vouched for those that lost their disks](an-absent-member-vouched-for-lost-disks.md) |
| J102 | [After a reseed, late newcomers look like lost disks](late-newcomers-look-like-lost-disks-after-a-reseed.md) |
| B4, U8, P5 = H11, W1, H16, O15, B9 | [Members that had lost reports took themselves for whole](members-that-had-lost-reports-took-themselves-for-whole.md) |
| L130 b and c, U21, U22, K350; L131 | [Nodes were current while counting was behind](nodes-were-current-while-counting-was-behind.md) |
| B2, O13, O10, O11 | [Old and withdrawn votes were carried, and a used invitation worked again](old-votes-were-carried.md) |
| K7 | [Pausing half of a jury made every peer stale](half-a-jury-stopped-the-network.md) |
| L130 | [Full machines list little](full-machines-list-little.md) |
| part of L130 | [After a cut, fetching past listings filled the machines](fetching-past-listings-filled-machines.md) |
| M88 | [Edited spam escapes more often than our targets allow](edited-spam-escapes-more-often.md) |
| P22 | [A slow node stayed stale under a flood](a-slow-node-stayed-stale-under-a-flood.md) |
| A13 | [Former members could list anything for twelve epochs](former-members-listed-anything.md) |
| A60 | [A long cut leaves nodes in doubt](a-long-cut-leaves-nodes-in-doubt.md) |
| D3 | [A stranger's idle connections made the "disk fail" until a restart](stranger-fails-the-disk.md) |
| K4, S4, P5, N6, N8, P18 | [Members that had lost their disks, or just woken, signed counts below their receipts](members-signed-low-counts.md) |
| K6, P12 | [A burst was accepted, and never listed](a-burst-was-accepted-and-never-listed.md) |
| K9, N69 | [One word, written 100 times, changed every key](filler-changed-every-key.md) |
| M16 | [A Reply-To that was never signed passes as the signer's](unsigned-reply-to.md) |
| N51 | [Liars surround a few peers of a sparse network](liars-surround-a-few-of-a-sparse-network.md) |
| R17, D62 | [Lying members crowded applicants out of the ballots](liars-crowded-out-applicants.md) |
| U11 | [A forged header passed by `sendmail` or a second port](a-forged-header-passed-by-other-ports.md) |
| U13 | [A member can learn who had a message that it can guess](a-member-can-learn-who-had-a-message.md) |
| U130, part of U13 | [A Pyzor digest gives a short code away](a-digest-gives-a-short-code-away.md) |
| F57 | [Exim's cutthrough passes a forged header](exims-cutthrough-passes-a-forged-header.md) |
| F24 | [Requeued mail lost its mark](requeued-mail-lost-its-mark.md) |
| F77 | [A short spam that poses as a notice is not marked](short-spam-poses-as-a-notice.md) |
| F31, F27, F75 | [The new key of the whole, and what 32c8f12 stored and sends](the-new-whole-and-what-was-stored.md) |
| M120 | [A wrapping with no letter in it can be marked](a-wrapping-with-no-letter-can-be-marked.md) |
| M130, M132, M160 | [One person's unsigned mail was marked](one-persons-unsigned-mail-was-marked.md) |

## What remains is a limit

| code | bug |
|---|---|
| K214, P166, U208 | [Snapshots that revive a version or turn a clearing back, and epochs too short for the lease](../open-wrong-answers.md) |
| U12 | [Old keys keep some power](old-keys-keep-some-power.md) |
| U19, U45 | [One sound witness too few leaves peers stale](one-sound-witness-too-few.md) |
| K3, K40 | [A claim was confirmed before it had a date](a-claim-was-confirmed-without-a-date.md) |
| F49 | [A fingerprint clears no Pyzor digest](a-fingerprint-clears-no-digest.md) |
| U47, U14, U15, U16, U32 | [Floods that were known only by reading, or from early protocols](floods-that-were-only-read.md) |
| O2, O12 | [An authority that was cut off reseeded, and dropped a running member](a-cut-off-authority-acted-alone.md) |
| Q4 | [A jury that stalled below the bar never showed](a-jury-that-stalled-below-the-bar-never-showed.md) |
| P16 | [A tally lacked a report that only a silent fallback had](a-tally-lacked-a-silent-fallbacks-report.md) |
| count-3, N33 | [Some sizes had worse odds than were promised](sizes-with-worse-odds-than-promised.md) |
| C9, F3, F58 | [`verify` passed edited clearings, and ones that never held](verify-passed-edited-clearings.md) |
| A6 | [Peers that were cut off behind liars denied listed items](peers-behind-liars-denied-listed-items.md) |
| D30, D36, D37 | [Dropped peers answered before they had asked for the roster, and strangers could keep it from them](dropped-peers-answered-before-they-had-asked.md) |
| D45, D46 | [Newcomers vouched for each other's empty lists](newcomers-vouched-for-empty-lists.md) |
| K40 | [A claim taken just after a start is dated late, if the machine is then paused](a-paused-machine-dated-an-early-claim-late.md) |
| N25 | [The campaigns of relays that liars had made loud were buried, and the checker excused it](loud-holders-campaigns-were-buried.md) |
| N33 | [Liars who hold a jury list anything](liars-who-hold-a-jury-list-anything.md) |
| N35 | [Luck gets a sampled count wrong](luck-gets-a-sampled-count-wrong.md) |
| N85 | [A power cut leaves nodes in doubt for four epochs](a-power-cut-leaves-nodes-in-doubt.md) |
| P7, P20, P21, P33, P34, P35, P41, P43 | [Nodes with old disks denied listed items](old-disks-denied-listed-items.md) |
| P8, N20, N21 | [The default network let four liars list anything](claims-were-the-default.md); its remedy is replaced by [popular-and-reported](../popular-and-reported.md) |
| P16 | [A tally lacked a report that was saved beyond a cut](a-tally-lacked-a-report-beyond-a-cut.md) |
| P37, P42 | [In a network of odd size, a minority and one empty disk vouched for each other](half-of-the-neighbours-were-no-majority.md) |
| R12, N56, R110 | [An authority with an old disk forked the roster](old-disk-forked-the-roster.md) |
| R16, R43 | [A stranger's flood got honest peers dropped](flood-got-peers-dropped.md) |
| S1, K2, P1 | [A saved report was lost with its probes](a-report-was-lost-with-its-probes.md) |

## No longer among the known issues

These were closed, or went with the first counting plane, so a file may still call its bug open. [The ported tests](../ported-tests.md) say which tests were replaced.

| code | bug |
|---|---|
| U9 | [After an upgrade, a third of the members could make anything popular](an-upgrade-kept-unsafe-trust.md) |
| | [A slow peer never gave up a doubtful proof](a-slow-peer-never-gave-up-a-doubtful-proof.md) |
| K210 to K212 | [Four gaps around the handover](four-gaps-around-the-handover.md) |
| H210, W210, S201, Q210 | [Four gaps that the counting plane must close](four-gaps-in-the-counting-plane.md) |
| Y120 | [A wiped newcomer hides the loss of a home and its twin](a-wiped-newcomer-hides-a-loss.md) |
| Y110 | [A list that has just caught up lacks an entry](a-caught-up-list-lacks-a-recounted-entry.md) |
| J111 | [Claims under a member's earlier key list nothing](claims-under-an-earlier-key-list-nothing.md) |
| P66 | [Empty disks vouched for each other's clearings](empty-disks-vouched-for-each-others-clearings.md) |
| Y64 | [A node that caught up skipped the lease](a-node-that-caught-up-skipped-the-lease.md) |
| U7 | [Liars gave a node heads that left a listing out](liars-gave-heads-that-left-a-listing-out.md) |
| Y21 | [A long cut outlasted the jurors' memory](a-long-cut-outlasted-the-jurors-memory.md) |
| Y20, Y21 | [Mail from a very long cut was tallied, but listed nothing](mail-from-a-very-long-cut-listed-nothing.md) |
| Y81 | [A wiped member got only part of a full window back](a-full-window-did-not-fit-twice.md) |
| S210 | [A full window forgets the copies that a backlog needs](a-full-window-forgets-a-backlogs-partners.md) |
| Y40 | [Copies that met within the window are not listed if a cut outlasts the first](a-cut-outlasts-the-first-copies.md) |
| J100 | [A roster version hides a loss from members that were away](a-version-hides-a-loss-from-absent-members.md) |
| J103 | [After a reseed, a member that was away vouches for its old committee](an-absent-member-vouches-for-its-old-committee.md) |
| J104 | [A wiped home signs 0 while its twin is down](a-wiped-home-signs-while-its-twin-is-down.md) |
| Y41, Y100, Y101 | [A further stamped copy does not list an item again](a-further-copy-lists-nothing.md) |
| H16 | [A new roster version hid the loss of reports](a-new-version-hid-a-loss.md) |
| X7 | [A name above a listed one was NXDOMAIN](a-name-above-a-listed-one-is-nxdomain.md) |
| B3 | [A member that was restored after a drop lost and revived requests](a-restored-member-revived-undone-requests.md) |
| F7 | [`export` kept a scheme that was voted out](export-keeps-a-scheme-that-was-voted-out.md) |
| A130 | [Liars who hold a committee slow its tempo, and can keep a count low](liars-slow-a-committees-tempo.md) |
| | [The survivors of an exodus doubted for four epochs more](survivors-doubted-for-four-epochs.md) |
| S5 | [A holder that was crowded out of its home was told `saved`, and never counted](a-crowded-out-holder-was-never-counted.md) |
| T26, T27, T30, T31, T32, T43, T44, T45, T46, T47 | [A roster change made the smaller side of a split the larger, and it denied listings](a-roster-change-made-the-smaller-side-the-larger.md) |
| T29, T40 | [A drawn claim did not meet that of a holder with a new key](a-drawn-claim-meets-none-under-a-new-key.md) |

## Fixed

| code | bug |
|---|---|
| | [The growth tests took the epoch in an answer for a claim's date](the-growth-test-took-a-claims-epoch-for-its-date.md) |
| | [After an outage jurors disagreed on late proofs, and all stayed stale for an epoch](jurors-disagreed-on-late-proofs-after-an-outage.md) |
| | [A port that a test had found free was in use](a-free-port-was-held-by-a-fork.md) |
| | [`connect rspamd` gave up on an Rspamd that was starting](connect-gave-up-on-a-starting-rspamd.md) |
| | [A test's Postfix hung after a reload](a-tests-postfix-hung-after-a-reload.md) |
| | [One user blocked every report](one-user-blocked-every-report.md) |
| H403 | [Restores after a departure listed campaigns again](restores-after-a-departure-listed-campaigns-again.md) |
| X401, X407, X402 | [Dovecot's recipe lost a report, showed its queue, and let a report overtake its withdrawal](the-recipes-queue-lost-and-reordered-words.md) |
| O401 | [A fast clock at an authority froze the roster](a-fast-clock-froze-the-roster.md) |
| O405 | [A late version voided true certificates](a-late-version-voided-certificates.md) |
| K340 | [A `Bcc` stayed while the milter was down](a-bcc-stayed-while-the-milter-was-down.md) |
| J220 | [A brief cut hid the loss of a saved report](a-brief-cut-hid-a-wiped-report.md) |
| O303 | [A changed byte in a shelf crashed the node](a-changed-byte-crashed-the-node.md) |
| S280 | [A cut that moved ended `stale`](a-cut-that-moved-ended-stale.md) |
| K306 | [A proof that juries kept dropping was given up](a-dropped-proof-was-given-up.md) |
| O402 | [One start with a fast clock deleted a site's kept mail and its week of records](a-fast-clock-deleted-the-sites-mail.md) |
| Z304, X308 | [A rescue to a folder named Robin withdrew nothing](a-folder-named-robin-was-trash.md) |
| X317 | [A full disk stopped `why`](a-full-disk-stopped-why.md) |
| C303 | [A hint of the site's own hid from `watch` that the node was stale](a-hint-hid-a-stale-node.md) |
| W302 = H300 | [A late listing never lapsed once the bar had risen](a-late-listing-never-lapsed.md) |
| O403 | [A log that was newer than the rosters crashed every start](a-log-newer-than-the-rosters-crashed-every-start.md) |
| U49 | [A member that reached only lying mates signed too low a count](a-member-among-liars-signed-a-low-count.md) |
| | [A past campaign froze the core](a-past-campaign-froze-the-core.md) |
| C304, C305 | [A reported phish of cleared mail stayed cleared](a-phish-hid-behind-a-clearing.md) |
| Q300 | [A pile of one item's claims stalled members](a-pile-of-claims-stalled-members.md) |
| C402 | [Behind a proxy, the milter kept no mail while its node was down](a-proxys-error-dropped-mail.md) |
| O300, H304, L305 | [A rebuilt member was ready without the window](a-rebuilt-member-was-ready-without-the-window.md) |
| V301 = U240 = K343 | [A receipt from liars ended a report's delivery](a-receipt-ended-delivery.md) |
| O400 | [A relay that left and joined with a new key counted twice](a-relay-with-a-new-seat-counted-twice.md) |
| K302 | [A repeated listing had the least count](a-repeated-listing-had-the-least-count.md) |
| W304 = H303 | [A restart forgot late mail that waited for its proof](a-restart-forgot-late-mail.md) |
| W305, C302, H301 | [A saved report was called pending](a-saved-report-was-called-pending.md) |
| W401 | [A scheme that was voted out and in again had lost saved reports](a-scheme-that-came-back-had-lost-reports.md) |
| Z305 | [A site that left a network had no node](a-site-that-left-had-no-node.md) |
| Z312 | [At a stale node a withdrawal brought nothing back](a-stale-node-kept-mail-in-junk.md) |
| C403, C405 | [A stale node dropped the digests of a burst](a-stale-node-left-its-backlog-unused.md) |
| Z306 | [A trial in the manual deleted a site's reports](a-trial-deleted-a-sites-reports.md) |
| W301, W306, W404 | [A vote listed expired rare mail](a-vote-listed-expired-rare-mail.md) |
| Z300, Z301 | [`connect postfix --undo` broke later edits](an-undo-broke-later-edits.md) |
| Z303 | [`report --undo FILE` left a newsletter spam](an-undo-missed-other-copies.md) |
| V302 | [An unreadable shelf stopped counting, while mail was still confirmed](an-unreadable-shelf-stopped-counting.md) |
| O304 | [An upgrade during a hand-over left tallies stale](an-upgrade-during-a-hand-over-left-tallies-stale.md) |
| K337, K339 | [Any local user was the operator](any-local-user-was-the-operator.md) |
| W308 | [Saved claims vanished seven versions after tickets began](claims-vanished-once-tickets-began.md) |
| C308 | [`clear` blamed the disk for a cut](clear-blamed-the-disk.md) |
| C300 | [Cleared mail was marked again while its node was stale](cleared-mail-scored-while-stale.md) |
| X302, X303 | [`connect postfix` changed what it had not read](connect-changed-what-it-had-not-read.md) |
| X314, X315 | [`connect` misjudged a running Postfix](connect-misjudged-a-running-postfix.md) |
| X301, Z310 | [`connect postfix` overrode a site's settings](connect-overrode-a-sites-settings.md) |
| X304, Z311, X305 | [`connect` and `doctor` vouched for a header that they had not seen](connect-vouched-for-a-header-it-had-not-seen.md) |
| V303 | [A node refused mail while its disk was full of expired shelves](expired-shelves-filled-the-disk.md) |
| Q400, Q402 | [Members that had been away let a rolled-back majority vouch](a-rolled-back-majority-was-mended.md) |
| Q302 | [Forged names lifted the limit on floods](forged-names-lifted-the-flood-limit.md) |
| Q301 | [One liar buried a campaign with forgeries](forgeries-buried-a-campaign.md) |
| | [Forgeries took a seal's turn](forgeries-took-a-seals-turn.md) |
| L301 | [Idle nodes refused all mail](idle-nodes-refused-all-mail.md) |
| W400 | [Kept stamps of a retired source backed a node up](kept-stamps-of-a-retired-source-backed-a-node-up.md) |
| | [Liars who left and returned reached the bar](liars-who-returned-reached-the-bar.md) |
| Y90 | [Members that had lost their disks listed items again](lost-disks-listed-items-again.md) |
| V300 | [Lying mates kept members from fetching reports](lying-mates-pinned-wants.md) |
| W300, C307, H306 | [Mail of a dropped member listed nothing](mail-of-a-dropped-member-listed-nothing.md) |
| U233 | [Members that went back from spare machines signed low counts](members-that-failed-back-signed-low-counts.md) |
| W307 | [Members that missed a hand-over left tallies stale](members-that-missed-a-hand-over-left-tallies-stale.md) |
| H305 | [Mended wipes made tallies stale at each version](mended-wipes-made-tallies-stale-at-each-version.md) |
| W303 = H302 = O302 | [Newcomers listed the whole window again](newcomers-listed-the-window-again.md) |
| X313 | [One odd address kept all recipients from being counted](one-odd-address-hid-all.md) |
| X307, Z313 | [A site's own mail was counted as bulk there](outgoing-mail-was-bulk.md) |
| K320 | [Wanted posts to a list were marked at a site](posts-to-a-list-were-marked.md) |
| C306 | [Pyzor said OK for digests that it never saved](pyzor-confirmed-unsaved-digests.md) |
| K329, K349 | [Root left folders to itself](root-left-folders-to-itself.md) |
| Q303 | [Liars' seals filled the disk budget](seals-filled-the-disk-budget.md) |
| X310 | [`setup` garbled the milter's options](setup-garbled-the-milters-options.md) |
| C400 | [Connections that asked nothing shut the API](silent-connections-shut-the-api.md) |
| C401 | [A filter's spam reports took all the scan port's places](spam-reports-crowded-out-scans.md) |
| X300 | [A sweep moved a letter in an account that was a copy of another](sweep-confused-copied-accounts.md) |
| Z302, X306 | [A sweep moved the mail of a sender who had been allowed](sweep-moved-allowed-senders.md) |
| U250 | [Without Dovecot's recipe, a sweep moved mail that its reader had fetched from Junk](sweep-moved-rescued-mail.md) |
| X312 | [A user with Junk.Old and no Junk was never swept](sweep-took-a-parent-for-junk.md) |
| C404 | [`/v1/certified` missed a campaign that was listed again as its entry expired](the-certified-feed-missed-a-relisting.md) |
| C309 | [The milter deleted kept mail that a cut had held up](the-milter-dropped-held-up-mail.md) |
| X311 | [The milter exited when descriptors ran out](the-milter-exited-without-descriptors.md) |
| U272 | [The old policy made listings after it had ended](the-old-policy-outlasted-its-version.md) |
| X309 | [The site's own hop was taken for the spammer's network](the-sites-hop-was-the-spammer.md) |
| Z307 | [One reported spam in seven could never be `spam`](unread-mail-could-not-be-spam.md) |
| C301 | [`watch` missed copies of the site's own spam](watch-missed-copies-of-own-spam.md) |
| X316 | [`why` invented a count](why-invented-recipients.md) |
| Z308 | [`why` gave the wrong reason for a swept message](why-left-out-later-reports.md) |
| U231 | [A low count outlasted the right one](a-low-count-outlasted-the-right-one.md) |
| | [A member with a failed disk was a witness](a-member-with-a-failed-disk-was-a-witness.md) |
| U3 | [Members that saw no sign of late mail forgot its other reports](members-saw-no-sign-of-late-reports.md) |
| U3 | [Full machines forgot reports before the rest had come](full-machines-forgot-reports-before-the-rest-came.md) |
| L130 c | [Full machines confirmed more than they could count](full-machines-confirmed-more-than-they-could-count.md) |
| C6, E13, F50, F51 | [The milter dropped mail that got no answer](the-milter-dropped-mail-that-got-no-answer.md) |
| F88 | [A wrong token lost the milter's mail](a-wrong-token-emptied-the-milters-folder.md) |
| F87 | [A kept message's copy was dated late](a-kept-copy-was-dated-late.md) |
| J101 | [An allowed message was reported once it was folded](an-allowed-message-was-reported-once-folded.md) |
| J110 | [The advice for mixed logs named no folder](the-advice-for-mixed-logs-named-no-folder.md) |
| F86 | [`watch` missed the end of a clearing while it was stopped](watch-missed-a-clearings-end.md) |
| U35 | [Four small answers misled](small-misleading-answers.md) |
| F84 | [A returning member discarded its milter's mail](a-returning-member-discarded-kept-mail.md) |
| F83, F85 | [`report` mistook users' mail for strangers', and the reverse](stored-mail-was-taken-for-the-wrong-senders.md) |
| F82 | [A result that came too late was noted as delivered](a-late-result-was-noted-as-delivered.md) |
| F81 | [Rescued mail in an mbox was reported as spam](rescued-mail-in-an-mbox-was-reported.md) |
| F80 | [A folded line changed the key of a spam report](a-folded-line-changed-a-reports-key.md) |
| Y69 | [A roster version hid a loss that nobody had yet seen](a-version-hides-a-loss-that-nobody-has-seen.md) |
| Y91, J82 | [Whole logs were taken for backups](whole-logs-were-taken-for-backups.md) |
| Y68 | [Members that lost their rings vouch for others' denials](members-without-rings-vouch-for-others.md) |
| J63 | [A late version voids certificates of heads and clearings](a-late-version-voids-heads-and-clearings.md) |
| | [An announcement that was never served kept a node stale](an-unserved-announcement-kept-a-node-stale.md) |
| F78 | [The milter deleted waiting mail before the node had synced it](the-milter-deleted-mail-before-the-node-had-synced-it.md) |
| M170 | [Postfix rewrote a reply address, and with it a report's key](postfix-rewrote-a-reply-address.md) |
| U13 | [Votes were not signed in constant time](votes-were-not-signed-in-constant-time.md) |
| F89 | [A failed `senders add` stayed in force](a-failed-edit-of-senders-stayed-in-force.md) |
| F94 | [`watch --since` forgot which copies had been exempt](watch-forgot-which-copies-were-exempt.md) |
| F93 | [Cleared mail with a long line stayed a Pyzor hit](a-folded-copy-stayed-a-pyzor-hit.md) |
| F92, F95 | [`report` guessed which hosts were the site's](report-guessed-the-sites-hosts.md) |
| F91 | [A sender's own flag kept spam from being reported](a-senders-flag-kept-spam-from-being-reported.md) |
| F90 | [A fold in a number still changed the key of a spam report](a-fold-in-a-number-changed-a-reports-key.md) |
| Y93 | [The lease left no time for two rounds of probes](the-lease-left-no-time-for-two-rounds.md) |
| Y82 | [A reboot hid a slow campaign that had just been completed](a-reboot-hid-a-completed-slow-campaign.md) |
| Y80 | [A lapsed entry ended a new one's lease](a-lapsed-entry-ended-a-new-ones-lease.md) |
| Y61 | [A restart put held listings in the memory](a-restart-put-held-listings-in-the-memory.md) |
| Y70 | [A held listing hid a past one](a-held-listing-hides-a-past-one.md) |
| A131, H9 | [After an outage, a tally names the version before](a-tally-names-the-version-before.md) |
| W3 | [A backup from before the first run was trusted](a-backup-from-before-the-first-run-was-trusted.md) |
| O8 | [A version that took effect in the past voided saved reports](a-late-version-voided-saved-reports.md) |
| W4, H6 | [A longer window revived expired reports](a-longer-window-revived-reports.md) |
| L133 | [A relay that returned with a backlog was stale, and its items were listed twice](a-returning-relay-says-counting-is-behind.md) |
| F4 | [A spam chose which letter its reports hit](a-spam-chose-what-its-reports-hit.md) |
| C3 | [After a pause or a cut, empty disks vouched that nothing was cleared](empty-disks-vouched-for-clearings-after-a-cut.md) |
| B5 = U1, B8 | [Going back a release lost saved reports](going-back-a-release-lost-the-ring.md) |
| Y23 | [Lapsed items were listed again after restarts](lapsed-items-were-listed-again.md) |
| U33, E30, F48 | [Pyzor checks were answered, and then lost](pyzor-checks-were-answered-and-lost.md) |
| L132 | [Refusals kept a node full, and new mail out](refusals-kept-a-node-full.md) |
| X3, E16 | [`clear` and Rspamd made other digests than Pyzor](three-programs-made-three-digests.md) |
| Y24 | [Two relays' arrears made every node stale while two others were down](two-relays-arrears-made-all-stale.md) |
| T130, U26 | [Most peers doubted for a moment after a roster change](all-doubt-after-a-roster-change.md) |
| A28 | [The larger side of a split denies what the smaller listed just after it](the-larger-side-denies-what-the-smaller-listed-early-in-a-split.md) |
| N17 | [Remembered listings were lost in a crash](crash-forgets-listings.md) |
| P11 | [A node denied listed items as it woke from a pause](a-node-denied-listings-as-it-woke.md) |
| Y66 | [An entry that was never shown paid its debt](a-held-entry-paid-a-debt.md) |
| Y66 | [The change feed showed entries that lapsed while held](the-feed-showed-held-entries.md) |
| L132 | [Light mail kept the end of a burst out](light-mail-kept-the-end-of-a-burst-out.md) |
| Y60 | [A certificate was denied while a later entry was held](a-certificate-was-denied-while-a-later-entry-was-held.md) |
| F41, F43, F72 | [A clearing's width was counted apart from its askers](a-clearings-width-was-counted-apart.md) |
| Y43 | [A clock that was set late lost claims](a-clock-that-was-set-late-lost-claims.md) |
| F45 | [A copy from an outage was cleared narrowly](a-copy-from-an-outage-was-cleared-narrowly.md) |
| F76 | [A copy with another number or `Reply-To` shared the key that refuses mail](a-copy-with-another-number-shared-the-whole.md) |
| L130 a1 and c | [A count's wait began only when its reports came](a-counts-wait-began-when-its-reports-came.md) |
| J43, in part | [A panic left a node hanging](a-panic-left-a-node-hanging.md) |
| F40, F44, F46, F47, F70, F73 | [A `Received` line borrowed a header, or skipped the scan](a-received-line-borrowed-a-header.md) |
| Y42 | [A restart forgot that a receipt had come in a cut](a-restart-forgot-that-a-receipt-came-in-a-cut.md) |
| J41 | [A second start hid a wipe](a-restart-hid-a-wipe.md) |
| J40 | [Taking back forged listings forgot true ones](a-retraction-forgot-true-listings.md) |
| Y44 | [A relay that had returned was in the tally, but its saved claims listed nothing](a-returned-relays-claims-listed-nothing.md) |
| J45, J46 | [A vote changed more than it said](a-vote-changed-more-than-it-said.md) |
| F55 | [An API on one address locked its operator out](an-api-on-one-address-locked-its-operator-out.md) |
| | [An overload stopped all flagging](an-overload-stopped-all-flagging.md) |
| J43 = F60 | [Jurors of a small jury panicked](jurors-of-a-small-jury-panicked.md) |
| F54, F56, F71 | [Users' own mail, and rescued mail, was reported as spam](own-and-rescued-mail-was-reported.md) |
| F59 | [Rspamd waited for its reports, and lost them in a restart](rspamd-waited-for-its-reports.md) |
| | [Small faults of the roster's commands](small-faults-of-the-roster-commands.md) |
| | [After an exodus, the rest were slow to be ready](survivors-were-slow-to-be-ready.md) |
| F52, F53 | [`watch` misjudged which copies were exempt](watch-misjudged-exempt-copies.md) |
| U6 | [A clearing ended when an authority was replaced, or all disks were lost](a-clearing-ended-with-an-authority-or-the-disks.md) |
| W8 | [A count that was completed in a split needed its last holder](a-count-completed-in-a-split-needed-its-holder.md) |
| Y5 | [A count stopped at the roster's size](a-count-stopped-at-the-rosters-size.md) |
| C2 | [A crash lost a clearing that every member showed](a-crash-lost-a-clearing-that-all-showed.md) |
| F1 | [Cleared mail was refused while its node doubted the list](a-doubt-hid-a-clearing.md) |
| E29, E28, E23 | [A filter behind Exim judged mail again](a-filter-behind-exim-judged-mail-again.md) |
| Q3, J26 | [A member remembered a listing that expelled members had forged](a-forged-listing-was-remembered.md) |
| G3 | [A full window missed the copy that completed a count](a-full-window-missed-the-completing-copy.md) |
| F9, F10 | [A gateway kept the policy of its start](a-gateway-kept-the-policy-of-its-start.md) |
| X6 | [A hidden file beside a key stopped a node](a-hidden-file-beside-a-key-stopped-a-node.md) |
| J4 | [A node whose disk hung stayed ready](a-hung-disk-was-ready.md) |
| V5 | [A late signature could panic a member](a-late-signature-panicked-a-member.md) |
| | [A later offer replaces an honest one (V6)](a-later-offer-replaces-an-honest-one.md) |
| F25, F32 | [A link that `To` repeated was left out of the whole](a-link-in-to-was-left-out-of-the-whole.md) |
| | [A local user could borrow another message's header by SMTP](a-local-user-borrowed-a-header-by-smtp.md) |
| U4 | [A lost roster dropped saved reports](a-lost-roster-dropped-saved-reports.md) |
| V3 | [A member banned its honest mates for true signatures](a-member-banned-mates-for-true-signatures.md) |
| | [A listing that a peer had missed kept it stale](a-missed-listing-put-a-peer-behind.md) |
| F22, F23 | [A narrow clearing had cleared mail refused](a-narrow-clearing-had-cleared-mail-refused.md) |
| E1, E31, E25 | [Reports of a phishing copy got its original refused](a-phishing-copy-got-its-original-refused.md) |
| C15 | [A rebuilt member's next `clear` erased its earlier requests](a-rebuilt-member-signed-its-requests-away.md) |
| C11 | [A member that was rekeyed while stopped, and then dropped, lost its requests](a-rekeyed-member-lost-its-requests-on-return.md) |
| F29, F30 | [A report missed the relay's verdict](a-report-missed-the-relays-verdict.md) |
| F12 | [A listing that was only `reported` refused mail](a-reported-listing-refused-mail.md) |
| O1 | [A relay that came back under a new id counted twice](a-returned-relay-counted-twice.md) |
| O7 | [A run with sudo kept the service from starting](a-run-with-sudo-stopped-the-service.md) |
| H7 | [A second copy kept a stamped campaign off the list](a-second-copy-kept-a-campaign-off-the-list.md) |
| Y1, Y3 | [A second gateway's stamp passed for a repeat](a-second-gateways-stamp-passed-for-a-repeat.md) |
| B1 | [A node that was restored from a slow backup forgot past listings](a-slow-backup-forgot-past-listings.md) |
| H1 | [A stale tally had a count](a-stale-tally-had-a-count.md) |
| Q5 | [A stalled jury was forgotten every third epoch](a-stalled-jury-was-forgotten.md) |
| U17 | [A starting node listened, but did not answer](a-start-synced-each-file-in-turn.md) |
| E33 | [A typo brought a removed allow entry back](a-typo-brought-a-removed-entry-back.md) |
| B11, B13 | [A version could not be closed for as long as that was needed](a-version-could-not-be-closed-late.md) |
| E17, E11, E5 | [Accepted mail was judged again, and bounced](accepted-mail-was-judged-again.md) |
| F2 | [An allowed fingerprint stopped allowing its message](an-allowed-fingerprint-stopped-allowing.md) |
| B12 | [An authority that was far behind the members forked the roster](an-authority-far-behind-forked.md) |
| O16 | [After an exodus and a reseed, the rest stayed stale for fifteen epochs](an-exodus-after-a-reseed-left-the-rest-stale.md) |
| B6 | [An old ring overwrote newer records](an-old-ring-overwrote-newer-records.md) |
| V4 | [An unsigned head let former members' update in](an-unsigned-head-let-a-forgery-in.md) |
| O5, O6, U10 | [An upgrade deadlocked the authorities, and made juries narrow unasked](an-upgrade-deadlocked-the-authorities.md) |
| O2 | [A very late version stranded the member that had it, or let it deny a listing](a-very-late-version-stranded-the-member-that-had-it.md) |
| J81 | [A stray folder stopped past listings](a-stray-folder-stopped-past-listings.md) |
| J80, J83 | [An upgrade in mid-vote deadlocked the authorities](an-upgrade-in-mid-vote-deadlocked-the-authorities.md) |
| B7 | [Another member's data was accepted after a change of key, and by followers](anothers-data-was-accepted-after-a-rekey.md) |
| C7, C8, C14 | [Four answers left a clearing out](answers-left-out-a-clearing.md) |
| C13 | [Many calls for certificates made a node stale](calls-for-certificates-made-a-node-stale.md) |
| G5, U18 | [Catching up took a minute on idle cores](catching-up-rested-on-idle-cores.md) |
| E2, E3, E15, E7 | [`clear` confirmed other keys than were scored](clear-confirmed-other-keys-than-were-scored.md) |
| C16, C12 | [`clear` said "Cleared" of what only one node had](clear-was-confirmed-from-one-disk.md) |
| F11 | [Clearing a short bounce cleared the spam in it](clearing-a-bounce-cleared-its-spam.md) |
| L130 a1 and a3, U2, P12 | [Confirmed reports expired unsent](confirmed-reports-expired-unsent.md) |
| U42 | [Replacing disks in turn lost past listings](disks-replaced-in-turn-lost-past-listings.md) |
| C5 | [Followers left no room for their own fetches](followers-leave-no-room-for-their-fetches.md) |
| W5 | [On full disks, a listing's only copy was deleted](full-disks-deleted-a-listings-only-copy.md) |
| | [Heads are slow without the first proposers, or on a slow disk (U27)](heads-are-slow-without-the-first-proposers.md) |
| W7, H4, G2 | [Late copies never raised a count](late-copies-raised-no-count.md) |
| J1 | [Founders that started after two reseeds waited for the last one](late-founders-waited-for-the-last.md) |
| O9, Y2, Y4, J2, J5, J8 | [Late mail died with its id, key or roster version](late-mail-died-with-its-id-key-or-version.md) |
| J9 | [Newcomers that started late left the whole network unready](late-newcomers-left-all-unready.md) |
| Q1, Q2 | [Liars alone reached the bar](liars-reached-the-bar.md) |
| W2, H3, G1, U41 | [Mail taken after a start in a cut was dropped](mail-after-a-start-in-a-cut-was-dropped.md) |
| B10, J6, N17, U43 | [The silence of members that lacked past listings was taken for a denial](members-that-lacked-listings-denied-them.md) |
| O14, O4 | [`move` made a secret public, and a repeated `rekey` changed the key again](move-and-rekey-were-careless.md) |
| H8, U44 | [Nine missed versions stranded a member](nine-missed-versions-stranded-a-member.md) |
| | [`observe`, `check` and the Go client mishandled batches](observe-and-check-mishandle-batches.md) |
| | [Old reports that came after a renewal woke no prover](old-reports-after-a-renewal-woke-no-prover.md) |
| | [One `clear` by a busy authority makes every follower stale (C10)](one-clear-makes-followers-stale.md) |
| V2 | [One host could freeze a follower](one-host-could-freeze-a-follower.md) |
| O15 | [One version could replace every member](one-version-replaced-every-member.md) |
| F26, F28 | [`Received` lines were misread, or believed of strangers](received-lines-were-misread.md) |
| W6, H13, G4 | [Renewals beyond a quota were skipped for good](renewals-beyond-a-quota-were-skipped.md) |
| L130 e, U25 | [A holder took its copy too late to count with the others](a-holder-took-its-copy-too-late.md) |
| L130 e, U3 | [A starting node kept mail waiting for the list](a-starting-node-kept-mail-waiting-for-the-list.md) |
| L130 d1 | [An old list held down the pace of the mail that it waited for](an-old-list-held-the-pace-down.md) |
| L130 d2 | [A filling window slowed its node](a-filling-window-slowed-its-node.md) |
| part of L130 | [The survivors of an outage refused light mail as it ended](survivors-refused-light-mail.md) |
| L130 a1 and b | [A late listing ended the wait for its count](a-late-listing-ended-its-counts-wait.md) |
| L130 d | [Renewals fed on themselves](renewals-fed-on-themselves.md) |
| F20, F35 | [After a new authority, renewing a request ended its clearing](renewing-a-request-ended-a-clearing.md) |
| Y22 | [Reports that met after a cut and restarts listed nothing](restarts-in-a-cut-kept-saved-reports-apart.md) |
| L130 a2 | [Saved reports expired unlisted](saved-reports-expired-unlisted.md) |
| J3, J10, J7 | [A dropped member could not return, an approval outlasted an expulsion, and a crash forgot a check-in](seats-approvals-and-check-ins.md) |
| E12, E14, X4 | [Spammers were learnt as senders, and true senders were not](senders-were-seeded-wrongly.md) |
| X1, E26, E8 | [Shown text was taken for hidden, and other faults in what is spared](shown-text-was-taken-for-hidden.md) |
| X2 | [Validly signed mail with an odd header was marked](signed-mail-with-an-odd-header-was-marked.md) |
| E32 | [Stamped reports ended a refusal by claims](stamps-undid-a-refusal-by-claims.md) |
| O3, X5 | [Authorities with full disks showed a quorum, and SIGHUP ended one](stuck-authorities-showed-a-quorum.md) |
| V1 | [Two liars could get every honest witness banned](swapped-votes-got-honest-witnesses-banned.md) |
| C4, H17, H14, H5 | [The bar followed the versions that were at hand](the-bar-followed-the-versions-at-hand.md) |
| | [The checker dates claims by its own clock (U37)](the-checker-dates-claims-by-its-own-clock.md) |
| E27, X8 | [The export had a listing twice, and no SOA](the-export-had-a-listing-twice.md) |
| E10 | [The trap split a spam, and bounced it](the-trap-split-and-bounced-a-spam.md) |
| J23 | [Two reboots, with two of seven away, stopped all tallies](two-reboots-stopped-all-tallies.md) |
| | [Two tests pass only at their own moments (U46)](two-tests-pass-only-at-their-own-moments.md) |
| C1 | [Undoing one fingerprint took back requests for whole messages](undoing-a-fingerprint-took-back-messages.md) |
| F21, F33, F34 | [Undoing one file took back another with the same words](undoing-one-file-took-back-another.md) |
| V7 | [`verify` called a twin's copy saved](verify-called-a-twins-copy-saved.md) |
| E9, E22, E21, E20 | [Known, allowed and merely popular mail was reported as spam](wanted-mail-was-reported-as-spam.md) |
| E6, E24, E4, E18, E19, E34 | [`watch` named wanted mail, and omitted spam](watch-named-the-wrong-copies.md) |
| F5, F6, F8 | [`watch` omitted copies around a clearing, or behind a slow reader](watch-omits-copies-around-a-clearing.md) |
| A1 | [Two liars kept any peers stale, with short messages that honest peers carried](carried-messages-made-peers-stale.md) |
| A2 | [One lying mate froze a member with Summaries](summaries-froze-a-member.md) |
| A3 | [Two lying hosts stopped a follower's rotation](liars-stopped-a-followers-rotation.md) |
| A4, P15 | [A follower or a wiped node was current while it lacked the list](a-new-node-was-current-without-the-list.md) |
| A7, S11 | [Tallies and receipts passed under another roster version](signatures-replayed-under-another-roster.md) |
| A8 | [Lying jurors froze an honest juror with repeated entries](repeated-entries-froze-a-juror.md) |
| A9 | [One liar spoiled a receipt for offline checking](receipt-fails-offline.md) |
| A10, P9 | [A jury that listed nothing kept peers current](a-jury-that-listed-nothing-kept-peers-current.md) |
| A11 | [Hoarded updates made every peer stale for 40 s](hoarded-updates-made-peers-stale.md) |
| A12 | [Liars kept a real item off the list by claiming it](liars-lent-an-item-their-loudness.md) |
| A14, K8 | [Receipts of 2 MiB filled a holder's disk](huge-receipts-fill-a-disk.md) |
| A15 | [A third could forge a certificate that `verify` accepted](a-jury-of-the-future-passed-verify.md) |
| A16 | [Liars kept a count at 4](liars-kept-a-count-at-four.md) |
| A17 | [A peer that knew its clock was slow denied listed items](a-slow-clock-denied-listed-items.md) |
| A18 | [A retired source went on listing for three epochs](a-retired-source-went-on-listing.md) |
| A20 | [A late checkpoint hid a stall for good](a-late-checkpoint-hid-a-stall.md) |
| A22 | [Updates that were about to expire made every peer stale](expiring-updates-made-peers-stale.md) |
| A23 | [Liars outbid an item's holders, and it was denied](liars-outbid-an-items-holders.md) |
| A24 | [Names that were loud at only some jurors made every peer stale](names-loud-at-some-jurors-made-all-stale.md) |
| A25 | [The certificate of a doubted item was denied, and not as stale](a-doubted-certificate-was-denied.md) |
| A26 | [Short pauses hid a long one](short-pauses-hid-a-long-one.md) |
| A27 | [Both halves of a split denied each other's listings](both-halves-of-a-split-denied-each-others-listings.md) |
| A29, A35 | [The halves of a split that was chosen from the roster denied each other's listings](the-halves-of-a-chosen-split-deny-each-others-listings.md) |
| A40, P40 | [One liar can raise the census](one-liar-raises-the-census.md) |
| A61 to A66 | [Liars disturbed the gathering of votes for heads](liars-disturbed-the-gathering-of-votes.md) |
| A67 | [A report skipped one member of a small home](a-report-skipped-one-member-of-a-small-home.md) |
| A111 | [Dawdlers multiplied updates on full machines](dawdlers-multiplied-updates.md) |
| A120 | [Flooders who claimed an item first buried it](flooders-who-claimed-first-buried-an-item.md) |
| D1, S13 | [`wait=saved` said `saved` of a report that no member had](saved-without-receipts.md) |
| D2 | [Lying neighbours made a node stale with TLS KeyUpdate records](key-updates.md) |
| D4 | [One failed write of a roster lost reports that were on disk, and saved](roster-write-loses-reports.md) |
| D5 | [A member that booted with an old clock discarded its mail, with 200](old-clock-discards-mail.md) |
| D6 | [A passing read error deleted remembered listings](read-error-forgets-listings.md) |
| D7 | [One slow member kept a follower from ever starting](slow-member-stops-a-follower.md) |
| D9 | [While the disk hung, calls never ended, and lookups were then refused](hung-disk-holds-calls.md) |
| D10 | [Lookups waited for the disk](lookups-wait-for-the-disk.md) |
| D11 | [With a clock at 1970, every item was remembered](1970-remembers-everything.md) |
| D12 | [`/v1/popular` refused its own `next`](popular-refuses-its-next.md) |
| | [A power cut cleared a log file that was left half written](a-half-written-file-was-cleared.md) |
| | [Twelve paused ranks stopped all listing](twelve-paused-ranks-stopped-listing.md) |
| D13, K10 | [After a failed sync, the log took unwritten records for durable](failed-sync-taken-for-durable.md) |
| D14 | [A log from another network was believed](another-networks-log.md) |
| D15 | [A slow disk cleared remembered mail, and taught its sender](a-slow-disk-cleared-remembered-mail.md) |
| D16 | [Another peer's data made a report seem saved](another-peers-data.md) |
| D17 | [One unreadable sector in the log kept a node from starting](a-bad-sector-stopped-a-start.md) |
| D18 | [A node that knew that its disk had failed denied listed items](a-failed-disk-denied-listed-items.md) |
| D19 | [An unreadable `authorities.json` stopped a node](unreadable-contacts-stopped-a-node.md) |
| D20 | [`doctor` passed a node that refuses its data](doctor-passed-cloned-data.md) |
| D21 | [`verify` called a true receipt of protocol 2 false](an-old-receipt-was-called-false.md) |
| D31 | [A fetch of missed listings ended while some were undecided](a-fetch-of-listings-ended-undecided.md) |
| D32 | [Members signed pages that lacked notes which they had](members-denied-notes-that-they-had.md) |
| D33 | [One slow liar stretched a fetch of missed listings to hours](a-slow-liar-stretched-a-fetch.md) |
| D34 | [A damaged file of past listings was never fetched again](a-damaged-file-of-listings-was-not-fetched.md) |
| D35 | [`keygen` still overwrote three kinds of settings](keygen-overwrote-other-settings.md) |
| D40 | [A packaged follower that joined never counted, and could not restart](a-follower-that-joined-never-counted.md) |
| D41 | [`join` could not always be given again, as its help says](join-could-not-be-given-again.md) |
| D47, D48 | [A change of policy kept nodes and milters from starting](a-change-of-policy-kept-programs-from-starting.md) |
| D49 | [While the disk hung, a long poll was not told that the node was stale](a-long-poll-was-not-told-of-staleness.md) |
| D50, D51 | [`check` waited for the status, and lost the second scheme's staleness](check-waited-for-the-status.md) |
| D52 | [`move` left `listen` on the old port](move-left-listen-on-the-old-port.md) |
| D53 | [A missing key was blamed on the network](a-missing-key-was-blamed-on-the-network.md) |
| D54 | [In a cut, waits for receipts crowded out the milter's mail](waits-for-receipts-crowded-out-mail.md) |
| D55, D57 | [A client that shut its sending side got 503](a-half-closed-client-got-503.md) |
| D56 | [A large batch of claims never got through](a-large-batch-never-got-through.md) |
| D58 | [Some answers mixed two moments](some-answers-mix-two-moments.md) |
| D60 | [A listing that lapsed during a doubt was never remembered](a-listing-lapsed-in-a-doubt.md) |
| D61 | [A listing that expired between two polls was denied](a-listing-expired-between-two-polls.md) |
| D63 | [A file of past listings that went bad in use, or was deleted, was never fetched again](a-deleted-file-of-listings-was-not-fetched.md) |
| D64 | [A gateway lost the mail that came while its node was paused](a-gateway-lost-mail-in-a-pause.md) |
| D70 | [A juror with a full disk voted, forgot, and vouched](a-juror-with-a-full-disk-voted.md) |
| D71, D86 | [A passing read error lost accepted mail](a-passing-read-error-lost-accepted-mail.md) |
| D72 | [With one of three members down, a returned node's mail was stale for a week](one-of-three-away-kept-mail-stale.md) |
| D73 | [A file of past listings that rotted while it was open gave wrong answers](an-open-file-of-listings-rotted-unseen.md) |
| D74, D87 | [A gateway's waiting mail was sent in one burst, and what was refused was dropped](a-gateways-waiting-mail-was-sent-in-a-burst.md) |
| D75 | [A request that spanned a pause was refused for a slow disk](a-pause-was-taken-for-a-slow-disk.md) |
| D76 | [Peers never found a lone authority that had moved](a-lone-authority-that-moved-was-lost.md) |
| D77 | [An authority's new folder, given its old key, voted at once](a-new-folder-with-an-old-key-voted-at-once.md) |
| D78 | [A newcomer discarded stamps of its first epoch that came just before it](a-newcomer-discarded-its-first-stamps.md) |
| D79 | [Past listings were asked of members whose version had not begun](newcomers-were-asked-before-their-time.md) |
| D80 | [`doctor` missed three faults, and made one up](doctor-missed-three-faults.md) |
| D81 | [Three texts misled an operator](three-texts-misled.md) |
| D83 | [`join --address` raced a running node's return, and reported success](join-raced-a-running-nodes-return.md) |
| D90 | [A gateway's full queue dropped keys without a word](a-gateways-full-queue-was-silent.md) |
| D91 | [Liars stretched the fetch that mail waits for](liars-stretch-the-fetch-that-mail-waits-for.md) |
| D92, D93 | [A gateway lost mail after a pause, if its node had no epoch or served another gateway too](a-gateway-overran-a-node-with-no-epoch.md) |
| D94 | [A pause of over two minutes closed connections with mail in them](a-long-pause-closed-connections-with-mail-in-them.md) |
| D95, D96 | [`doctor` and `authority status` named the wrong cure](two-tools-named-the-wrong-cure.md) |
| D97 | [A member that could not check in was dropped with no warning](a-member-that-could-not-check-in-had-no-warning.md) |
| D98 | [Three more texts misled an operator](three-more-texts-misled-an-operator.md) |
| K1, A5, S7, P4, P10 | [Liars chose a tally's count](liars-chose-a-tallys-count.md) |
| K5 | [Liars chose their claims' tickets, and proved any count](liars-chose-their-tickets.md) |
| K11 | [A tally hid saved reports, as questions took no detours](questions-took-no-detours.md) |
| K12 | [Junk that was mailed to honest relays buried real campaigns](mailed-junk-buried-real-campaigns.md) |
| K13, K14 | [Members that lacked nothing were not ready for five epochs](members-were-not-ready-for-five-epochs.md) |
| K15 | [A hot item had no tally](a-hot-item-had-no-tally.md) |
| K21 | [A node forgot a listing that it had shown, after a pause](a-paused-node-forgot-a-listing.md) |
| K30 | [A line that was being appended stopped an addition to the allow list](a-half-written-line-stopped-an-addition.md) |
| K36, K37 | [A claim taken after a restart in a cut left no report](a-claim-taken-in-a-cut-left-no-report.md) |
| K38 | [Unsigned claims were kept for ever, and answered as the present epoch's](expired-claims-were-kept-and-misdated.md) |
| K39 | [A node denied a saved report in the last seconds of its life](a-report-expired-before-its-epoch-did.md) |
| L1 | [Lying jurors had 30 empty updates certified a second](liars-had-empty-updates-certified.md) |
| L2, P13 | [A slow peer wasted its catching up](a-slow-peer-wasted-its-catching-up.md) |
| L3 | [Late batches multiplied, and the network stayed down](late-batches-multiplied.md) |
| L4 | [After ten times the capacity, new mail waited behind the old](new-mail-waits-after-an-overload.md) |
| L10 | [A small flood kept a campaign of large relays from being proved](a-flood-hid-large-relays-campaigns.md) |
| L11, L12 | [Liars filled the memory that was left for honest holders](liars-filled-the-memory-that-was-left.md) |
| L13 | [The stand-by jury ignored offers of a choice](the-stand-by-ignored-choices.md) |
| L14 | [Liars' questions kept every honest member from signing a count](liars-questions-stopped-every-count.md) |
| L15 | [A full line was filled with repeats](a-full-line-was-filled-with-repeats.md) |
| L16 | [Slow peers went stale while they worked on a flood](slow-peers-went-stale-over-a-flood.md) |
| L17 | [False votes made a slow proposer stale](false-votes-made-a-slow-proposer-stale.md) |
| L30 | [A reset link made a peer stale](a-reset-link-made-a-peer-stale.md) |
| L31 | [A member that was stopping signed a page with no notes](a-stopping-member-denied-its-notes.md) |
| L32 | [A fast liar stretched a fetch of missed listings](a-fast-liar-stretched-a-fetch.md) |
| L33 | [Liars or strangers kept a node that had been away stale of all unlisted mail](liars-kept-a-returned-nodes-mail-stale.md) |
| L40, L41 | [A congested holder's reports did not reach a fallback in time](a-congested-holder-did-not-follow-its-keepers.md) |
| L42 | [A recount that was put off held up larger ones, and the next epoch's entry](a-recount-that-was-put-off-held-up-more.md) |
| L43 | [A later restart excused stale peers in the checker](a-later-restart-excused-stale-peers.md) |
| L44 | [The old regression seeds guarded nothing](old-seeds-guarded-nothing.md) |
| L45 | [Batches kept a slow disk behind](batches-kept-a-slow-disk-behind.md) |
| L46 | [A seed with a restart did not replay exactly](a-seed-with-a-restart-did-not-replay.md) |
| L47 | [A long list took over ten seconds to fetch](a-long-list-took-over-ten-seconds-to-fetch.md) |
| L48 | [A member put last what its mates left to it](a-member-dropped-what-its-mates-left-to-it.md) |
| L53 | [The lab's checker counted a holder that had just been wiped](the-checker-counted-a-wiped-holder.md) |
| L60 | [Writing a new roster stopped the ticks, and so made nodes stale](writing-a-roster-stopped-the-ticks.md) |
| L61 | [After a second pause a node asked nobody, and stayed stale](a-second-pause-left-a-node-waiting.md) |
| L70 | [The growth test failed in CI while other heavy tests ran](the-growth-test-failed-in-ci.md) |
| L100 | [A tick waited for a line of the log](a-tick-waited-for-the-log.md) |
| L110 | [Heads multiplied on starved machines](heads-multiplied-on-starved-machines.md) |
| L111 | [A proposer starves on a full machine](a-proposer-starves-on-a-full-machine.md) |
| M1 | [The program decoded each body twice](bodies-decoded-twice.md) |
| M2 | [Behind Exim, any text could pass as a known sender's](exim-long-header-forgery.md) |
| M3 | [Any sender could match `recipient abuse@*`](recipient-entry-matched-by-anyone.md) |
| M4 | [The guide's `header_checks` line altered bodies](header-checks-altered-bodies.md) |
| M5 | [Exim and SpamAssassin hung on large mail while the milter was frozen](filters-hung-on-frozen-milter.md) |
| M6 | [A stranger passed for loopback on the UDP ports](stranger-passed-for-loopback.md) |
| M7 | [Keys depended on attachments](keys-from-attachments.md) |
| M8 | [A known sender with an odd From was taken as unsigned](odd-from-taken-as-unsigned.md) |
| M9 | [Checking a signature took 13 times the message's size](signature-took-much-memory.md) |
| M10 | [Seeding made a domain known that had been silent for years](seeding-revived-silent-domains.md) |
| M11 | [Seeding learnt from mail that was marked through SpamAssassin](seeding-learnt-from-marked-mail.md) |
| M12 | [An edit of the allow list that once failed to be read was never read](allow-list-edit-never-read.md) |
| M13 | ["Allow sender" lost lines, and made a private list public](allow-sender-lost-lines.md) |
| M14 | [A second Subject left a message aligned](second-subject-stayed-aligned.md) |
| M15 | [A subject that was never signed passed as the signer's](unsigned-subject.md) |
| M17 | [Behind Exim, a long envelope kept a message from being counted or marked](exim-long-envelope.md) |
| M18 | [Behind SpamAssassin, any sender could match a `client` entry](client-entry-matched-by-anyone.md) |
| M19 | [Allowed mail was rejected long after the edit that allowed it](allow-list-read-only-when-asked.md) |
| M20 | [Behind Postfix and Rspamd, a known sender's mail was marked](rspamd-broke-signatures.md) |
| M21 | [Unrelated letters with a sloppy `Content-Type` shared keys](sloppy-mime-joined-letters.md) |
| M22 | [After a short outage, nothing was counted or flagged through Unbound for twelve minutes](unbound-gave-up-on-the-node.md) |
| M23, M24, M25 | [MIME's framing still made keys, and its first fix had two faults](mime-framing-made-keys.md) |
| M26, M41 | [Chinese names in links and addresses reached keys](names-in-links-reached-keys.md) |
| M27 | [Behind spamass-milter, a HELO matched a `client` entry](a-helo-matched-a-client-entry.md) |
| M28 | [A hidden element with no end tag hid the whole text](a-hidden-element-hid-the-rest.md) |
| M29 | [A known sender that signs `Return-Path` was marked](a-signed-return-path-was-dropped.md) |
| M30, M31, M42 | [A slow rewrite emptied the allow list, and some replacements were never read](a-rewrite-emptied-the-allow-list.md) |
| M32, M40 | [Mail that came during a pause was counted in the epoch of waking](old-mail-counted-on-waking.md) |
| M33 | [The milter reported authenticated users' mail](own-users-mail-was-reported.md) |
| M50, M52, M58 | [A letter was keyed as the message that it forwarded, and an unseen field hid spam](a-letter-was-keyed-as-what-it-forwarded.md) |
| M51, M55, M57 | [One address dropped a whole Chinese paragraph, and the search for links was slow](an-address-dropped-a-paragraph.md) |
| M53, M56 | [A paused milter reported old mail in the epoch of waking](a-paused-milter-reported-old-mail.md) |
| M54 | [A typo brought back an allow entry that was revoked](a-typo-brought-back-a-revoked-entry.md) |
| M60 | [What a mail program writes gave unrelated letters a key in common](a-mail-programs-words-joined-letters.md) |
| M61 | [A valid signature failed if it had a copy of the subject](a-copied-field-broke-a-signature.md) |
| M62 | [In a network of both schemes, a campaign was split between them](two-schemes-split-a-campaign.md) |
| M63 | [Some shapes of mail took ten times the stated time to key](some-shapes-were-slow-to-key.md) |
| M64, M65 | [A short note had the keys of a forward, and a boundary was taken for a ruled line](ruled-lines-were-misread.md) |
| M66 | [Letters were keyed by their footer alone](letters-were-keyed-by-a-footer.md) |
| M67, M68, M69 | [A known sender was marked for its domain's letters, or for a field that the server removed](more-valid-signatures-were-refused.md) |
| M70 | [One unsigned message in an mbox made any domain known](one-message-seeded-a-known-sender.md) |
| M74, M75 | [Behind spamass-milter a known sender was marked, and a forged answer stayed](spamass-milter-broke-signatures.md) |
| M76, M77, M78 | [The bare postmaster was not allowed, allowed spam was learnt, and wildcards were slow](small-faults-of-the-allow-list.md) |
| M80, M81, M82 | [A gateway's banner made all of a letter's keys](a-banner-made-all-of-a-letters-keys.md) |
| M83 | [A banner that was all of the HTML alternative joined letters](a-banner-as-the-html-alternative-joins-letters.md) |
| M84 | [Unrelated Vietnamese letters shared a key](vietnamese-letters-shared-a-key.md) |
| M85 | [The layout of a signature or a thread joined typed letters](a-signatures-layout-joined-letters.md) |
| M86, M87 | [Polite phrases, or one line of footer, joined short letters](stock-lines-joined-short-letters.md) |
| M89 | [The scan port marked a known sender's mail that began with an mbox's line](the-scan-port-took-a-mailbox-line-for-a-field.md) |
| M90 | [The DNS list counted and flagged the digest of empty mail](the-dns-list-flagged-empty-mail.md) |
| M91, M92 | [Seeding learnt from mail that Thunderbird had deleted, and took some of its files for one message](seeding-misread-thunderbirds-mbox.md) |
| M93 | [Behind Exim, the recipes for Rspamd and SpamAssassin marked a known sender, and let a forged header pass](exim-undid-the-filters-recipes.md) |
| M94 | [A known sender was marked while its DNS worked](a-known-sender-was-marked-while-its-dns-worked.md) |
| M95 | [A short note was keyed by the disclaimer or the message below it](a-note-was-keyed-by-what-followed-a-rule.md) |
| M96, M99, M114 | [The layout of a web form joined different people's enquiries](a-web-forms-layout-joined-enquiries.md) |
| M97, M98 | [Readers saw the ninth Bcc line, and all later ones](readers-saw-the-ninth-bcc.md) |
| M100, M101, M108 | [Pictures with a few words had no key](pictures-with-a-few-words-had-no-key.md) |
| M102, M109 | [A letter above a rule was still keyed by its disclaimer](only-the-first-rule-kept-letters-apart.md) |
| M103, M104 | [A footer and one common word made a key](a-footer-and-one-common-word-made-a-key.md) |
| M105 | [An error for a repeated query beat the first one's key](a-second-querys-error-beat-the-key.md) |
| M106 | [The scan port kept an mbox's first line if it named no sender](an-mbox-line-without-a-sender-was-kept.md) |
| M107 | [A test's stopped milter was hung up on](a-stopped-milter-was-hung-up-on.md) |
| M111, M112, M115, M116 | [A letter between two rules was keyed by its banner and footer, and a mail merge there had no common key](a-letter-between-two-rules-was-keyed-by-its-ends.md) |
| M113 | [A known sender's mail starved a gateway's waiting mail](known-senders-starved-a-gateways-waiting-mail.md) |
| M131 | [A local user could write our header](a-local-user-could-write-our-header.md) |
| M161, M162 | [An idle allow entry stopped the node, and a planted message taught a sender](../saved-files.md) |
| M170 | [`watch` passed over some copies that had gone unmarked](watch-passed-over-copies-of-what-it-had-told.md) |
| N16 | [Pyzor's `report` said OK before the sighting was on disk](pyzor-report-before-disk.md) |
| N19 | [A receipt or certificate could not be verified once its roster was gone](evidence-outlived-its-roster.md) |
| N28 | [One count was over 25% out at the end of each `failures` run](a-slices-count-looked-wrong.md) |
| N29, N81 | [A flood kept a large relay from reporting](a-flood-kept-a-large-relay-from-reporting.md) |
| N44 | [Thin lines go stale under a flood, and are slow to recover from a split](thin-lines-go-stale-under-a-flood.md) |
| N45, N80 | [The default sizes were too small for real mail's three keys](default-sizes-and-three-keys.md) |
| N47 | [Lying mates made a member hold gigabytes](liars-filled-a-members-memory.md) |
| N53 | [A node of the largest network missed its memory target](the-largest-node-misses-its-memory-target.md) |
| N55 | [The default quota let one authority admit over a third](quota-over-a-third.md) |
| N59 | [A peer that had missed three versions stayed out](a-peer-that-missed-versions-stayed-out.md) |
| N68 | [Any sender could make claims through a relay's resolver](sightings-through-a-resolver.md) |
| N82 | [Claims that came while a running node's clock was wrong never counted](a-running-node-refused-claims-under-a-wrong-clock.md) |
| N83 | [A repeat was batched at every turn](a-repeat-is-batched-at-every-turn.md) |
| N84 | [A short stall hurried no round](a-short-stall-hurries-no-round.md) |
| N100 | [Listings in no summary were not fetched](listings-in-no-summary-are-not-fetched.md) |
| N111 | [In a short epoch, a recount had no time to fail](a-recount-had-no-time-to-fail.md) |
| P2 | [Holders were saved at different fallbacks, and the item was never listed](holders-were-saved-at-different-fallbacks.md) |
| P3 | [A report saved at a fallback was never counted if its holder crashed](a-report-at-a-fallback-died-with-its-holder.md) |
| P14 | [A tally that hardly anyone answered was not stale](unanswered-tally-not-stale.md) |
| P17, A21 | [A new jury gave a stall a fresh start](a-new-jury-gave-a-stall-a-fresh-start.md) |
| P19 | [A twin saved a report that it never passed home](a-twin-saved-what-it-never-passed-home.md) |
| P23, P24, P27 | [After an outage, a home that came back from backups gave a tally of 0](a-home-from-backups-gave-a-low-tally.md) |
| P26 | [A twin pledged more reports than it passed home](a-twin-pledged-more-than-it-passed-home.md) |
| P28 | [For a moment between a doubt and gaps, a node denied listed items](a-doubt-ended-before-the-gaps-were-shown.md) |
| P29 | [Under steady restarts, too many nodes were stale at once](restarts-in-churn-kept-a-count-from-enough-nodes.md) |
| P30 | [Just after a heal, a member signed a count without a saved report](a-member-took-late-answers-for-fetched.md) |
| P31 | [After a cut, a congested holder put off its retries again](an-old-list-put-off-a-holders-retries.md) |
| P32 | [A peer that had been outvoted could believe its list before it was synced](an-outvoted-peer-believed-its-list-before-a-sync.md) |
| P36 | [A follower denied a listing while all its hosts said `stale`](a-follower-denied-what-its-hosts-doubted.md) |
| P38, P39 | [A second outage did not renew a doubt](a-second-outage-did-not-renew-a-doubt.md) |
| P60 | [A source that stamps first buries an item](a-source-that-stamps-first-buries-an-item.md) |
| P61, P64 | [A higher count made a popular item only reported](a-higher-count-made-a-popular-item-reported.md) |
| P62 | [The only stamp of a second source lowered a count](a-second-sources-only-stamp-lowered-a-count.md) |
| P63 | [A denial named a bare head](a-denial-named-a-bare-head.md) |
| P65 | [A late roster made popular what only liars had claimed](a-late-roster-made-liars-claims-popular.md) |
| P67 | [Honest mail gave way to a flood](honest-mail-gave-way-to-a-flood.md) |
| P68 | [A resumed machine denied on an old head](a-resumed-machine-denied-on-an-old-head.md) |
| R1 | [One lying authority of four stopped every version](hidden-lock-stopped-every-version.md) |
| R2 | [A stranger filled an authority's memory with TLS certificates](certificates-filled-an-authority.md) |
| R3 | [A draft could hide a number that crashed every node for good](a-draft-hid-a-fatal-number.md) |
| R4 | [A lying authority put a shell command into honest invitations](shell-command-in-invitations.md) |
| R5 | [Authorities voted without their records](authorities-voted-without-records.md) |
| R6 | [A liar shook off the votes to expel it](rekey-shook-off-expulsion.md) |
| R7, K20 | [A peer that was removed offline returned with no invitation](removed-peer-returned.md) |
| R8 | [A lying authority exceeded the quota](quota-exceeded.md) |
| R9 | [A lying authority filled the others' memory](state-filled-an-authority.md) |
| R10 | [Lowering `absence` dropped most honest peers](lower-absence-dropped-peers.md) |
| R11 | [One wrong reading of the clock silenced an authority](clock-silenced-an-authority.md) |
| R13 | [One lying authority could give a newcomer a false roster](one-authority-gave-a-false-roster.md) |
| R14 | [One lying authority chose a newcomer's address](one-authority-chose-the-address.md) |
| R18 | [A liar kept a dropped peer from returning](copied-keys-kept-a-peer-out.md) |
| R20 | [A peer that joined offline was dropped while it ran](an-offline-joiner-was-dropped.md) |
| R21, D8 | [Damaged or half-made folders that giving the command again did not mend](folders-that-no-command-mends.md) |
| R22 | [Chosen thresholds were forgotten](chosen-thresholds-were-forgotten.md) |
| R23 | [One slow member kept a returning peer from the rosters for five minutes](a-slow-member-kept-a-peer-from-the-rosters.md) |
| R24 | [A follower with an old folder could be given an old or a forged history](an-old-follower-ignored-its-argument.md) |
| R25 | [Authorities that were behind bore out a false roster](authorities-that-were-behind-bore-out-a-forgery.md) |
| R40 | [A lying authority kept the votes to remove it from meeting](a-liar-hurried-versions-past-an-authority.md) |
| R41 | [A network that had lost peers could admit no more](a-network-could-not-grow-again.md) |
| R42 | [One failed read kept an authority out of a whole version](a-read-error-silenced-an-authority.md) |
| R50 | [A damaged `authorities.json` stopped a node, and `install` did not mend it](damaged-contacts-stopped-a-node.md) |
| R51 | [The guide described an upgrade that cannot be made](the-guide-promised-an-upgrade.md) |
| R52 | [Dropped peers that came back ran a second network, and denied listed items](dropped-peers-ran-a-second-network.md) |
| R53 | [`move` and `keygen` undid an operator's settings](move-undid-settings.md) |
| R54 | [Authorities that replaced all the others could not find each other](new-authorities-could-not-find-each-other.md) |
| R55 | [A dropped peer was told that it had left, and then came back](a-dropped-peer-was-told-it-had-left.md) |
| R56 | [With no `/dev/shm`, an authority's memo could be on its disk](the-memo-could-be-on-the-disk.md) |
| R70, R71 | [A full disk filled an authority's log, and kept it from starting](a-full-disk-kept-an-authority-down.md) |
| R72 | [A jury of any size was accepted with no word of its risk](a-tiny-jury-was-accepted-in-silence.md) |
| R73 | [Where epochs are short, authorities with slow disks never made a version](authorities-with-slow-disks-never-made-a-version.md) |
| R80, R89 | [Authorities that were all restored from backups signed a second roster](restored-authorities-vouched-for-each-other.md) |
| R81 | [A restored key passed for a new one, so wiped founders denied listed items](a-restored-key-passed-for-a-new-one.md) |
| R82 | [`sudo tallyfold install` left folders that the node could not write in](sudo-left-folders-that-the-node-could-not-write.md) |
| R83, R84 | [A follower accepted a roster and kept it to itself, and missed one that changed all keys](a-follower-accepted-a-roster-and-kept-it-to-itself.md) |
| R85 | [`leave` blamed a full disk on the authorities](a-full-disk-was-blamed-on-the-authorities.md) |
| R86, R87 | [The guide's milter steps undid each other, and one printed vote ended the network](the-guides-steps-undid-each-other.md) |
| R88 | [A dropped peer that came back at a new address was put back at the old one](a-dropped-peer-was-put-back-at-its-old-address.md) |
| R90 | [An authority's backup by hard links passed for the original](a-backup-by-hard-links-passed-for-the-original.md) |
| R91, R95 | [A memo that root had written stood in the service's way until a reboot](roots-memo-stood-in-the-services-way.md) |
| R92 | [Root gave a new key to whoever owned the folder above](root-gave-a-new-key-to-whoever-owned-the-folder-above.md) |
| R93 | [Each vote waited for the disk four or six times, and slow disks made no version](each-vote-waited-for-the-disk-six-times.md) |
| R94 | [Authorities that were restored with no votes vouched for each other](authorities-restored-with-no-votes-vouched-for-each-other.md) |
| R96, R98 | [Two kills in a row made an authority take itself for a copy](two-kills-made-an-authority-seem-a-copy.md) |
| R111 | [An exodus took two versions to drop](an-exodus-took-two-versions.md) |
| S2 | [A stranded holder's saved report was never counted](a-stranded-holder-was-never-counted.md) |
| S3, P6 | [Holders did not meet when a home failed](holders-did-not-meet-when-a-home-failed.md) |
| S6 | [A busy relay with late ticks never sent the end of an epoch](late-ticks-held-a-relays-reports-back.md) |
| S8 | [Flapping links, or much mail, stopped all of a holder's retries](probes-starved-retries.md) |
| S9 | [Three liars emptied a tally](long-answers-emptied-a-tally.md) |
| S10, R15 | [A saved report stopped counting at a roster change if its holder was down](saved-report-dropped-at-roster-change.md) |
| S12 | [A clock that was fast for one tick dropped all pending reports](a-fast-clock-dropped-pending-reports.md) |
| S14 | [A restarted member kept a saved report to itself](a-restarted-member-kept-a-report-to-itself.md) |
| S15 | [Liars used up a large relay's rounds](liars-used-up-a-relays-rounds.md) |
| S20 | [A relay that was cut off across two roster versions lost the mail that it had accepted](mail-taken-across-missed-versions-was-lost.md) |
| S21 | [A node that started with old rosters skipped most of its log](a-log-was-skipped-for-want-of-its-roster.md) |
| S22 | [A leaver's saved reports of its last epoch stopped counting](a-leavers-saved-reports-stopped-counting.md) |
| S23 | [Nine roster versions that came late wiped every saved report](nine-late-versions-wiped-saved-reports.md) |
| S24, S25 | [A twin's receipt did not say what it would pass home](a-twins-receipt-did-not-say-what-it-would-pass-home.md) |
| S26, S10 | [A drawn claim was not counted with a newcomer's](a-leavers-drawn-claim-met-no-newcomers.md) |
| S30 | [A stamp that crossed a roster change did not count in its own epoch](a-late-stamp-missed-the-old-version.md) |
| S31 | [Drawn claims did not meet after a version that spread late](drawn-claims-did-not-meet-after-a-late-version.md) |
| S32 | [Drawn claims did not meet after two versions that spread late together](drawn-claims-did-not-meet-after-two-late-versions.md) |
| S40, S41 | [Forgeries that were taken on trust misled the prover](forgeries-misled-the-prover.md) |
| T1 | [`make test-growth` failed on two cores](growth-tests-filled-two-cores.md) |
| T2 | [A follower could not become a member by the guide's steps](a-follower-could-not-join.md) |
| T3 | [Under umask 077 a gateway's milter could not start](the-umask-hid-the-rosters.md) |
| T4 | [CONTRIBUTING.md named files that do not exist, and `make fuzz` stopped early](contributing-named-missing-files.md) |
| T5 | [On busy cores `make test` starved its simulations](simulations-starved-on-busy-cores.md) |
| T10 | [Near a roster change, wiped members signed 0 for reports that they had saved](catching-up-under-one-version-ended-doubt-under-another.md) |
| T11 | [After an outage, a newcomer gave a count of 0 for saved reports](a-newcomer-counted-what-was-never-handed-over.md) |
| T12 | [A home that came back late from backups gave a tally of 0](a-late-home-took-an-expired-doubt-for-a-word.md) |
| T13 | [After an outage, the home under a late roster version gave a tally of 0](a-late-versions-home-gave-a-low-tally.md) |
| T14 | [On busy lines, one short restart made the whole network collapse](a-short-restart-collapsed-busy-lines.md) |
| T15 | [After a late version, a newcomer gave a count of 0 for saved reports](a-newcomer-counted-an-epoch-that-began-without-it.md) |
| T16 | [Where not all peers are neighbours, a late home from backups gave a tally of 0](peers-that-awaited-nobody-vouched-too-soon.md) |
| T17 | [A new home that was wiped before its first epoch signed 0 for drawn claims that it had saved](a-new-home-that-was-wiped-early-signed-low-counts.md) |
| T18, T20 | [A newcomer could not tell that its version had been late, and gave a count of 0](a-newcomer-could-not-tell-that-its-version-was-late.md) |
| T19, T28 | [A newcomer's drawn claim met none of two versions before](a-newcomers-claim-met-none-of-two-versions-before.md) |
| T21 | [A newcomer's saved report was left out of an epoch that its version had missed](a-late-versions-newcomer-was-left-out-of-a-tally.md) |
| T22, T23 | [A late version closed the old one too soon, and saved reports were lost](a-late-version-closed-the-old-one-too-soon.md) |
| T24 | [A change of source lost saved stamps of the new one](a-second-sources-stamp-was-taken-for-a-repeat.md) |
| T25, T42 | [After the threshold was raised, the old jury listed rare items](an-old-jury-listed-under-a-raised-threshold.md) |
| T33, T41 | [The old committees proved with reports that their jury refused](the-old-committees-proved-with-reports-that-their-jury-refused.md) |
| T50, T51 | [A member signed fewer than it had saved, and a question came too soon](a-member-signed-fewer-than-it-had-saved.md) |
| W10 to W15 | [Five ways through the counting window](five-ways-through-the-window.md) |
| W16 | [A stuffed shelf made restarts slow](a-stuffed-shelf-made-restarts-slow.md) |
| W17 | [Old reports cost their holders nothing](old-reports-cost-their-holders-nothing.md) |
| W20 | [A late report lists nothing](a-late-report-lists-nothing.md) |
| W21, W23 | [A long backlog was dropped unread](a-long-backlog-was-dropped-unread.md) |
| W22 | [A leaver's saved report was not handed over](a-leavers-report-was-not-handed-over.md) |
| S140 | [A report was called saved before its twin's copies had left](saved-before-the-twins-copies-left.md) |
| W1 to W3 | [Copies could leave after `saved`; a late tick starved the rest; a repeat waited for its sync](copies-could-leave-after-saved.md) |
| | [A clock that jumped made known senders strangers](clock-jump-forgot-senders.md) |
| | [A forkable quorum, an unchecked address, and a key that the node could not read](three-slips-in-signing-and-keys.md) |
| | [Hosted liars kept a node stale before any attack](hosted-liars-kept-a-node-stale.md) |
| | [A gateway kept its node's old id](gateway-kept-old-id.md) |
| | [An applicant could aim an authority's probe at its private network](a-probe-could-be-aimed-inward.md) |
| | [Another site's page could probe an API on a LAN address](other-sites-probe-the-api.md) |
| | [Strangers could crowd a neighbour's gossip out](guests-crowd-out-gossip.md) |
| | [Two answers came a moment too soon](two-answers-came-a-moment-too-soon.md) |
