// Package history is the record of one run: what clients sent and got back,
// and what was done to the network meanwhile. The real-process player and the
// simulator write it through a Recorder; the checker reads nothing else.
//
// Times count from the trace's t=0. A record says between which two instants
// something happened, and the checker gives the node the benefit of exactly
// that doubt. Peers are numbered as in the trace, which is their roster id.
// Records may be added in any order, except that one peer's Lists must be
// added in the order in which they were asked.
//
// # What a recorder asks and records
//
// Every request to an honest peer is recorded once, whatever its code: as the
// record named below, or else as a bare Answer.
//
// From before the first delivery until two epochs after the trace's last:
//
//   - Each deliver line as an Offer, and each attempt to hand it over, to
//     liars too, as a Post.
//   - Each attack as an Attack, each fault as a Fault, each roster change as a
//     Version, and in the simulator whatever else impairs a peer as a Trouble.
//   - At every honest peer, cut off or not, one unbroken chain of
//     GET /v1/changes?wait=1s, each answer a List. After "reset", read all of
//     /v1/popular and record it as one Whole List.
//   - GET /v1/items/{fp} as a Lookup, a few times a second in all, at random
//     honest peers, for items delivered widely, narrowly, and framed.
//   - For a sample of deliveries that honest peers accepted, picked without
//     regard to their fate, GET /v1/reports/{fp}?epoch=<report_epoch> as a
//     Report, about once a second until it is saved or its holding ends.
//   - For a few items of each size, and framed ones, the tally as a Tally.
//   - Every second or two, each honest peer's Usage; and once an epoch or more
//     its Status. On real machines, their Effort as often.
//
// Then it calls Watched, and audits, so that every promise has cases whatever
// the trace holds. The faults of the audit are recorded like any other, and
// the chains of Lists go on.
//
//  1. Heal, resume and restart whatever the trace left broken.
//  2. Take reports seen saved in the last two epochs; if there are none,
//     deliver a few new items (Offer, Post) and wait until they are saved. For
//     each, kill the sender and a third of its committee (rounded down; honest
//     members that gave receipts first). Reports may share a crash. Restart
//     the members but not the sender. Ask honest peers that stayed up for the
//     tally of the report's epoch until the sender is among the holders, for
//     20 s at most. Record it all as an Audit. Then, with the sender still
//     down, do the same to all of the committee's honest members at once.
//  3. Partition one honest peer from all others for 7 s, with a Lookup and a
//     Status there several times a second. This may go on beside step 2, at a
//     peer that has no part in it.
//  4. Wipe one honest peer, and go on asking it until it gives an epoch.
//
// # Several machines
//
// Each machine records its own peers' offers, answers and faults under the
// same Header but for its Machine; ReadRun joins them, and takes a machine
// that is missing as a Loss. Every machine may record the same attack or partition. The
// machines' clocks are taken to agree. They audit together, and an Audit is
// recorded by the machine that asked for its tallies.
package history
